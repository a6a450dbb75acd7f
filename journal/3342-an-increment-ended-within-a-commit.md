# An increment that ended within a commit lost a dropped sequence's value

Status: superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md).
Subject: Backups, restores and undo (bug).

A reading of the code suspected this, and it repeats without any race. A block wrote a table, truncated it, and made another with rows. Then a sequence was dropped.
The next backup warned, and a restore to a moment before the block gave out numbers that its rows already had.

The new table ends the increment just before the block's rows, which is after its reservation. The backup asked for the sequences of that moment, and [3216](3216-the-feed-lacked-writes-before-a-truncate.md) refuses it. It then fell back on the values of the backup before.

It now asks for the last moment that is within no such commit. That moment says only which sequences there were: their counters have no history, and are read as they are now.

Test: `TestADroppedSequenceIsKeptByAnIncrementThatEndsWithinACommit`.

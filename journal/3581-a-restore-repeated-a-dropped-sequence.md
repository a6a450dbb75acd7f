# A restore to a moment repeated a dropped sequence

Status: superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md).
Subject: Backups, restores and undo (bug).

An independent check drew 500 values, dropped the sequence, and restored the moment before. The sequence began at 1. It was in a database without tables.

An increment counts as whole if the definitions up to the last table are unchanged. A sequence that no table follows is not among them, as in [3354](3354-a-restore-to-a-moment-skipped-a-counter.md).
So the backup did not ask for the counters as of the drop, and the restore had only that of the backup before.

The drop of any sequence now ends the increment. To compare the sequences' whole statements would also end it for changes that lose nothing, so only the names count.

The cost is a full backup after such a drop, as there is where a table follows.

Test: `TestAMomentBeforeItsDropHasASequenceThatNoTableFollows`.

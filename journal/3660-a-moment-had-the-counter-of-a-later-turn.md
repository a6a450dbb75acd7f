# A moment had the counter of a later turn

Status: superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md).
Subject: Backups, restores and undo (bug).

An independent check drew 500 values, made the sequence cycle or descend, and drew more. A restore to the moment before the `ALTER` then repeated values that its rows had.

A restore takes the old definition and the counter of the next backup. Only `setval` recorded that a counter had gone back. Now an `ALTER` that sets `CYCLE` or changes the direction records the value too, also for an identity.

Our first version read the value and then took the time, as `setval` does. A row of another session could have fallen between the two, and got a counter that was too low although the sequence never wrapped. We saw that by reading. The value is now read once the record's time has passed.

The cost is that wait and one write to etcd, for such an `ALTER` alone.

Test: `TestAMomentBeforeASequenceTurnsHasItAsItWas`.

## What is left

The record is made by the statement, so a moment between that and its commit still gets the later counter. The commit would have to make the record while it keeps draws out, which we did not try: `TestKnownBugAMomentBeforeATurnCommitsRepeatsValues`.

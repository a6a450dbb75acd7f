# In the last round a write leaves a doubt, and does not wait

Status: current. A much shorter window remains.
Subject: Index changes: schema leases, jobs and uniqueness.

**How it showed.** It was a known bug ([1031](1031-bound-the-wait-of-the-last-round.md)). In the last round of a unique build, a write waited for a prepared write of its value, and after a second or two had the build start again.
A unique index in a block has only that round, and so has any but the last of an `ALTER TABLE`. So the window lasted through all later builds, or until the block's `COMMIT`.

**The cause.** A write could only ask for a whole scan, and the last round allows none.

**The fix.** The check no longer waits. If it meets an undecided write, the next attempt goes unchecked, and stores each of its values at the gate as a *doubt*. Before any gate of a last round closes:

1. It is *sealed*. A doubt requires that it is not, so the set is then final.
2. The doubted values' shards finish their commits in flight. The other write may have been checked and not even proposed, so a read would not wait for it.
3. Each value is read. Two entries commit a failure at the gate.

A first pass of 2 and 3 comes before the seal, so a stuck commit is waited for while no writer is affected. Every step can be repeated by another owner. A block does all this when it takes its locks, and at its `COMMIT`.

**Two traps,** both because a duplicate can now come and go unnoticed.

- An index whose gate stays open was readable from the end of its own build. A snapshot from the duplicate's lifetime would be planned with a unique index that has a duplicate. It is now readable from its installation.
- Two rows with one new primary key are one row of the table's copy, and deleting either deletes it. So a table that is getting new keys takes no doubts.

**Formats.** Writes doubt only at version 6. The seal is written at any version, since the version could rise between a look at it and the closing. To an older node it is one more key of a gate, which it would fail to remove.

**Tests.** `TestWritesOfOneValueDoNotWaitInTheLastRound`, `TestWritesOfOneValueDoNotWaitForABlocksIndex` and `TestTrapADuplicateThatIsRemovedAgainLosesNoRowUnderANewPrimaryKey`.
The model of validation has doubts, and publishes a duplicate if any of the three steps is left out.

**The cost.** One more commit and two reads for each unique index in a last round. Doubts stay until their index is dropped, one key for each value.

**Still open.** From the seal to the closing a write waits as before, and by the argument of 1031 some such window must exist. It lasts for a few commits, or in a block for its `COMMIT`. A moment later the finished index makes the same write wait.
The old wait also remains under new primary keys, for a commit with over 4 MB of doubts, and during an upgrade. `TestKnownBugWritesOfOneValueWaitAtASealedGate` shows it.

**What failed.** The first version took the `End` of a prefix span, which is empty, and so counted the next value's entry as a duplicate.
We also thought of settling under the gate's lock. A writer would then wait for that lock while the job waits for a stuck commit.

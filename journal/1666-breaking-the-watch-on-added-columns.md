# An independent check of the watch on added columns

Status: current.

Someone who wrote none of the code tried to break [1660](1660-a-block-discarded-what-it-had-added.md) to [1663](1663-a-value-that-later-became-the-default.md).
About 950 random blocks ran on three nodes, with no other writer, and again on `4942465`. They had every isolation level, savepoints, and detached jobs that failed or overlapped.
In 33 more, most had another client write, drop, rename, truncate or rewrite the table. Only their errors were compared, and the rows of 17. Nothing panicked or hung, and no node was made to fail.

- **Fixed:** a block with a snapshot still lost the write ([1665](1665-a-block-with-a-snapshot-did-not-watch.md)).
- **New failures of a block that runs alone** were the costs that 1660 and 1661 name: 25001 for a job that discards a new column, if it is detached or the block has a snapshot,
  and `2D000` after a detached rewrite (`TestKnownBugABlockCannotTruncateWhatItsDetachedJobHasRewritten`).
- **Not new:** `4942465` also fails a `SERIALIZABLE` block that reads, rewrites and drops a table (`TestKnownBugASerializableBlockCannotDropTheTableThatItRewrote`).
- **Lost writes that remain:** two of the three cases that 1663 leaves open were reproduced, on both releases (`TestKnownBugABackfillOverwritesAValueThatWasTheDefaultAtAnotherTime`).
  The third is a race, and has no test.
- After a detached job has failed, the block takes the next column that anyone adds to the table for its own. That can fail its update, and loses nothing.

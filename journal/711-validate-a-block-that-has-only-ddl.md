# Validate the reads of a SERIALIZABLE block that has only DDL

Status: current.

**How it showed.** An independent check committed a write skew, one side of which read a table and truncated another.

**The cause.** A transaction without rows counted as one that only reads, so nothing was validated.

**The fix.** One that has DDL and reads commits through its job's gate, as one with rows does. If a table is offline for such a commit, the shards are fenced first, so that the other side cannot still commit under the old version.

**Test.** `TestBlocksWithDDL/no_rows`.

**The cost.** Such a block takes one more version of the catalog and a commit. A block with rows that takes a table offline now needs every shard, for the fence.

# A REINDEX forgot the locks on unique values

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In independent checks a block's upsert was open across a `REINDEX`. A second did not wait, and the first got 23505. Two blocks that used a unique value as a mutex both committed.

**The cause.** A lock is named by its index's id, and the new index has another.

**The fix.** A unique index keeps its first id as `LockedAs`. A leader locks a free value under both, and refuses a write if another has either.
The older name comes first. Otherwise a waiter would hold the new one, which the old holder's commit needs.

**Still open.** That works only if the value stays on its shard. It does not in an index that is routed by range or gets another routing, nor if a new index replaces a dropped one.
There the commit looks for a rival's traces ([2701](2701-a-commit-confirms-its-free-keys.md)), and an upsert gets 40001 in place of 23505: `TestKnownBugAReindexThatMovesAValueFailsAnOpenUpsert`.
[3020](3020-a-block-looks-in-each-index-that-it-leaves.md) finds those traces after the retention too, and after another rebuild.

**Weighed by argument.** To lock on the old routing's shard too costs each insert two more round trips, for good. A job that copied the locks would miss those of a slow statement, and would hide a loss from their holder.

**Tests.** `TestAUniqueValueStaysLockedAcrossAReindex` and `TestEachKindOfLockHoldsOrFailsItsTransaction`.

**The cost.** After a `REINDEX` a free value takes two entries in its leader's lock table, and no further call. An index and a lock have one more field in format 6.

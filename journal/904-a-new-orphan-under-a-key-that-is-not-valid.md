# A new orphan under a deferred key that its transaction had added

Status: current.

**How it showed.** A block deleted a parent, added a deferred key as `NOT VALID`, and inserted a child of that parent. It committed. PostgreSQL gives 23503.

**The cause.** The writes before such a key are exempt from it, so the commit did not count the parent as removed. The shard still had it.

**The fix.** The commit checks new references against those removals too. It still does not search for their old children.

**Test.** The case on `NOT VALID` at the end of `test/sql/testdata/portable/foreign_keys`, whose answers are PostgreSQL 15's.

**The cost.** One more pass over such a transaction's writes.

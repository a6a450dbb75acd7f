# Refuse a reference to a parent that the same statement then deletes

Status: current.

**How it showed.** `WITH d AS (DELETE FROM parent ...) INSERT INTO child ...` reported one row, which `ON DELETE CASCADE` had removed. PostgreSQL gives 23503.

**The cause.** A statement ran all its actions before it checked any new reference. PostgreSQL does both in the order of the writes.

**The fix.** Before the actions, a new reference is refused if a later write of the statement deletes its parent. If the deletion comes first, or the key is deferred, the action takes the row, as in PostgreSQL.

**Test.** The last case of `test/sql/testdata/portable/foreign_keys`, whose answers are PostgreSQL 15's.

**The cost.** One more pass over the writes of a statement that writes both tables of such a key.

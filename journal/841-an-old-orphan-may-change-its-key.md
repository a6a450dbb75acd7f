# An old orphan may change its primary key

Status: current.

**How it showed.** Under a `NOT VALID` foreign key, changing the primary key of a row without a parent got 23503. PostgreSQL does not check a reference that is unchanged.

**The cause.** A change of key is a deletion and an insertion, and the insertion's reference counted as new.

**The fix.** Under such a key the row is compared with what it was before it moved. A remover of its parent needs no mark, since it follows the row ([524](524-follow-a-row-to-its-new-key.md)).
While the key is being validated the check stays. The job scans each shard at a snapshot of its own, so an orphan could otherwise move to one that has been scanned.

**The tests.** The end of `test/sql/testdata/portable/foreign_keys`, and `childrenThatMoveUnchecked` in `TestForeignKeys`.

**The cost.** One more map entry for each row that changes its key.

# A commit ran an action in place of a deferred check

Status: current.

**How it showed.** Under a deferred key with `ON DELETE CASCADE`, a block changed a parent's key and then deleted the parent. The `COMMIT` deleted the children of the old key.
And where a block had pointed a child at a removed key again, or had inserted it again, the `COMMIT` changed or deleted that row a second time. PostgreSQL gives 23503 each time.

**The cause.** A commit searches for the children of each removed key that has no current search, and runs the key's action, since the key may have been added meanwhile. It judged by the first and last versions of each row alone.

**The fix.** A parent that had another key when it was deleted counts as updated, unless `ON UPDATE CASCADE` takes the children along. A child's reference counts as new if any of the row's versions lacked it.

**Test.** The case on ships in `test/sql/testdata/portable/foreign_keys`, whose answers are PostgreSQL 15's.

**The cost.** A commit that searches decodes every version of the children that it has written.

# Follow a row to its new primary key

Status: current.

**How it showed.** Under `READ COMMITTED`, `UPDATE accounts SET cents = cents + 50` waited for a row whose primary key was being changed, and then skipped it. The update was lost without an error.

**The cause.** A change of key is stored as a deletion and an insertion, and nothing led from one to the other.

**The fix.** The commit leaves a *move mark* beside the deletion: a tombstone whose key has the row's old key, the time of its insertion, and its new key. A statement that finds its row gone looks for the mark,
locks the row where it is now, and checks its condition again ([`table/move.go`](../internal/table/move.go)). Running the statement again would have been less code, but it would then also see rows that PostgreSQL does not,
and a query may already have sent some of its rows.

**Tests.** The scripts "a row is followed ..." and those after them in `test/txn/testdata/choosing_rows.txt`, whose answers are PostgreSQL's.

**The cost.** One more tombstone for each row that changes its key, which counts toward a transaction's size. Two more round trips for a batch of locks that finds a row deleted.
Marks are written and followed only once the cluster has reached format version 3.

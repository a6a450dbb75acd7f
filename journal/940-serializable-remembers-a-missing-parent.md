# SERIALIZABLE remembers a parent that was missing

Status: current.

**How it showed.** An independent check replays committed transactions in PostgreSQL, in the order of their timestamps. In one of 13,182, an `INSERT` had failed with 23503, the
transaction had rolled back to a savepoint and committed, and at its commit the parent was there. Two transactions can so each find the other's parent missing, insert their own, and both commit. PostgreSQL fails one.

**The cause.** A foreign key's check looks at the newest parent, and is no part of the transaction's reads, because the commit checks the key again. That holds only if the row is committed.
A failed check tells the client that the key is free, and nothing validated that.

**The fix.** A parent that is found missing counts as a read of its key, also if that index is dropped before the commit. It is the rule of [journal 521](521-serializable-remembers-a-failed-scan.md): an error is a read.
The other errors that reveal a row, 23505 and 23503 for a child, lock that row, and so were validated already.

**The tests** are the scripts "a parent that was missing has been read" in `test/txn/testdata/foreign_keys/waits.txt`, whose answers are PostgreSQL's, and `aMissingParentOutlivesItsIndex` in `TestForeignKeys`.

**The cost.** Such a transaction now gets 40001 if the parent comes before its commit.

# A statement kept the lock of a row that was deleted

Status: current.
Subject: Transactions, isolation and locks (bug).

**Found by** an independent check. An `UPDATE` waited for a row, found it deleted, and kept its key locked. An `INSERT` of that key then waited, and could get 40P01 (S5).

**The cause.** The leader took the lock because the row existed, and kept it when the row was gone after the wait.

**The fix.** A request for a row that must exist gives the lock up if it finds none, in any mode. So does one that was granted the lock between two of its calls.

**Test.** Four scripts in `test/txn/testdata/locking.txt`, for an update, a scan, a shared lock and a row that has moved.

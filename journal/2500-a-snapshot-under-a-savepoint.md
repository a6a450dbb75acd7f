# No snapshot is imported under a savepoint

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found that an isolation level that was set under a savepoint outlasted `ROLLBACK TO`. That had been refused since.
A reading of the code showed the same of `SET TRANSACTION SNAPSHOT`. It now gets 25001 too, as in PostgreSQL.

Test: the script `test/sql/testdata/portable/cursors`.

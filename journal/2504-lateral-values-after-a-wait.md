# LATERAL values are computed again after a wait

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check had `FOR UPDATE` wait for an account, and got its new balance of 0 beside a `LATERAL` column of 100 that came from the old one.

The recheck assumed that nothing inside a `FROM` item depends on a locked row. Now a `LATERAL` subquery that only filters and computes passes on the columns that it read.
Its conditions are tested again and its columns computed again, against the same rows of its own tables. That is what PostgreSQL does, since it merges such a subquery into the join.

To run the subquery again would not say which of its rows belongs to the locked one. One that aggregates, sorts or limits, and a function in `FROM`, keep their values, as in PostgreSQL.

Test: the script `test/txn/testdata/lateral.txt`, whose answers are PostgreSQL's.

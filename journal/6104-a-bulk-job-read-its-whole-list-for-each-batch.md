# A bulk job read its whole list for each batch

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. With `id IN (SELECT id FROM chosen)` the time grew with the product of the two tables. A batch replaces its table's scan, so the planner may not join,
and it hashed the whole subquery each time. Such a batch was slow, and so stayed at 128 rows.

The job now also plans `IN` and `NOT IN` as lookups, with the same NULLs, and takes the cheaper form (`sql/bulk_subquery.go`). Where the list has no index, hashing stays.
A batch now grows by how long it holds its locks, and not by its whole time, so that costs up to 32 times less. `TestABulkJobLooksItsRowsUpInALongList` is the test.

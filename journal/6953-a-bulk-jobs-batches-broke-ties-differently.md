# A bulk job's batches could break ties differently

Status: current.
Subject: Transactions, isolation and locks (bug).

A reading of the code found it. Each batch runs the subqueries again. `id IN (SELECT ... ORDER BY at LIMIT 1000)` could list other rows of one `at` each time, and so delete more than 1,000.
[6100](6100-a-bulk-job-keeps-a-footprint.md) refused only a list whose outermost `LIMIT` had no order.

[`logical/ties.go`](../internal/sql/logical/ties.go) now finds each `LIMIT`, `DISTINCT ON` and window, at any depth, that reads no outer row and whose order covers neither a unique key nor all its columns. The job is refused before it begins.

We did not add the missing keys ourselves. An index on `at` would then no longer give the order, and each batch would sort the table.

**The cost.** `(SELECT rate FROM config LIMIT 1)` is refused even if the table has one row. It needs an `ORDER BY`, or no `LIMIT`.

`TestABulkJobChoosesNoRowsAmongTies` is the test.

**What is left.** An aggregate such as `string_agg`, or `ARRAY(...)`, without an order can differ between batches (`TestKnownBugABulkJobsBatchesAggregateInDifferentOrders`). To refuse it would also refuse the array that serves only as a set.

# A bulk job saw its own cascade

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. `DELETE FROM t WHERE parent IS NULL`, with `ON DELETE SET NULL` on itself, left 28 of the 2,000 rows that should stay. A subquery on a cascaded child,
a trigger that wrote the subquery's table and a stable function did the like. Each batch judged the condition anew, and only the job's own table was checked.
[6100](6100-a-bulk-job-keeps-a-footprint.md) is the fix, and `TestABulkJobHasItsStatementsResultOrFails` the test.

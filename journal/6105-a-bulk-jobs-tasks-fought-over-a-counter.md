# A bulk job's tasks fought over a counter

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check saw a trigger that keeps totals make the tasks deadlock. A reading of the code added that one which reads a total and then writes it loses updates,
as the plain statement never would. Tasks ran at once whatever their routines did. They now take turns once the footprint has a table that is read and written ([6100](6100-a-bulk-job-keeps-a-footprint.md)).
The trigger `tally` of `TestABulkJobHasItsStatementsResultOrFails` is the test.

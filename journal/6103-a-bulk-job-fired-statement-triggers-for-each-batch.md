# A bulk job fired statement triggers for each batch

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it: ten firings for one `UPDATE`. `SET n = (SELECT random())` likewise gave 12 values. Each batch is a whole statement.
No batch can stand for the statement's beginning or end, so both are refused ([6100](6100-a-bulk-job-keeps-a-footprint.md)). `TestABulkJobHasItsStatementsResultOrFails` is the test.

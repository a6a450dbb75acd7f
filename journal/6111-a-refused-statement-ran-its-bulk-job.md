# A refused statement ran its bulk job

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. `INSERT INTO migration VALUES ('cents', ledgerline.run_in_batches(...))` got 23505 the second time, and multiplied every price again.
The job was recorded before the row was checked. [6110](6110-a-called-job-begins-with-the-commit.md) is the fix, and `TestAnOrdinaryErrorMeansThatNoJobHasDoneAnything` the test.

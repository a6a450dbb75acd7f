# A bulk job changed its meaning after DDL

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. After a rename the job went on in another column, and after a swap of tables it deleted rows that it was to keep. A new column, a replaced view,
a renamed label and a new overload did the like. Each turn bound the text anew, and compared only the primary index. [6100](6100-a-bulk-job-keeps-a-footprint.md) is the fix, and `TestABulkJobKeepsItsMeaningOrFails` the test.

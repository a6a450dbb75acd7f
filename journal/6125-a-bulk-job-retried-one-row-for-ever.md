# A bulk job retried one row for ever

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. A row whose statement needs more memory than a node has gave 53200, which the job took for passing. The error does not say which it is.
So after 24 turns on end that lacked memory, about ten seconds, the job fails if one row alone still does, and an expiry passes over that row. A node that is out of memory for so long
for other reasons now fails a job too. `TestARowThatNeedsTooMuchMemoryFailsItsJob` is the test.

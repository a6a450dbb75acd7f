# Status was healthy while writes failed

Status: current.
Subject: Security and operations (bug).

**How it showed.** After an independent check had accepted a loss, each insert under a unique index got XX002, and `status` exited with 0.

**The cause.** `status` looked at nodes and leaders, and never at the catalog. Nor did it know of a disk that hangs: with all three hung, it said healthy too.

**The fix.** A node's report counts the indexes that a loss has made invalid, and the unique ones that cannot judge new values until they are rebuilt. It also says whether its disk hangs. Each makes the cluster degraded, with a remedy.
The report has no names, since it needs no login. We did not read `ledgerline.indexes`, which asks every shard for sizes.

**The test.** `TestStatusIsNotHealthyWhileWritesFail` runs the query that `status` prints. It does not cover the indexes that cannot judge.

**The cost.** A report walks the catalog's indexes. A script that waits for exit status 0 after a loss must `REINDEX` first.

# Tests of plans and counts wait for what they rest on

Status: current.
Subject: Fault tests and the checker.

**The problem.** Tests in `test/sql`, `test/cost` and `test/wire` assert counts, plans and timeouts. We asked of those what guarantees them if a node stalls for 2 s.

| The test took for granted | Why it need not hold | Now |
|---|---|---|
| A plan has a sample, in four tests | Planning waits 0.5 s for a new sample and 3 s for a first. `ANALYZE` without names only marks them as old. | `ANALYZE` names its tables, or the test waits for the estimate. |
| Ten look-alike statements make one plan | A new sample or schema version makes another. | It needs one exact round, each with a new statement. |
| 20 statements count as 20 reads | A read is made again after 300 ms of silence. | It needs one exact round, and that total must survive the crashes. |
| `DROP INDEX` warns of recent reads | It is silent if the counts take over a second, and all nodes had just restarted. | A drop that was slow and silent is made again. |
| A sequence has no gaps | A call that is given up loses its values. | A gap is excused only after a suspicion or a slow step, and the ids must rise even then. |

**What failed.** We first stopped a random node for 2 s, again and again, under five tests of `test/sql` three times each, and under `test/wire` and three tests of `test/cost` once.
That found none of these, whose windows are a fraction of a second: all come from reading, and none was seen to fail.
Its one failure was a 57P03 for the first statement of `TestRoutingByRange`, at a load of over 200. That cluster has two nodes, and one was stopped most of the time. We left that test as it is.

**What is left.** `TestStatementTimeoutCoversAllOfAStatement` and the scripts of `EXPLAIN` have margins of about 3 s, or less for a second sample. `TestANodeCostsNoMoreInALargerCluster` counts open files once.

# Every host as a witness: an attempt that failed

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md). No code was kept.

**What was built.** A round of `Confirm` counted as a quorum only if all other hosts answered. Otherwise the timekeeper had to vouch ([journal 1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md)).

**What it closed.** The stale reads of the old shard map, the change of the catalog and the commit wait ([journal 1535](1535-breaking-the-witnesses.md)) did not show, in one run each.

**How it failed.** The timekeeper waits until a silent node's sample has expired, so the loss of any one node stops all statements.
Seed 1 of the simulation, which passes without the change, failed its check of a failover: writes stopped for 4.0 s, and the bound is 2 s.
With three real processes, the slowest read by key on another node took this long, in one run each. None failed.

| Fault | Without the change | With it |
|---|---|---|
| A node is killed | 3 ms | 5.9 s |
| A node is stopped in order | 6 ms | 5.9 s |
| The timekeeper, which leads etcd, is killed | 10 ms | 8.4 s |
| It is paused | 0.27 s | 8.4 s |

`TestNothingIsRefusedWhileANodeFailsOver` and `TestServiceResumesWhicheverNodeIsKilled` passed, since they allow such a pause. Three rows of `TestWhoConfirmsATime` failed, as they must.

Nor did it close the class. With all three hosts frozen, a fourth node that has no replica created a table, and a later read on a host missed it.

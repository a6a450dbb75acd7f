# How near the cluster tests run to their limits

Status: current.
Subject: Fault tests and the checker.

**The problem.** A test that fails one run in fifty looks sound in any one run, and the suite has over a thousand. We could not repeat them all.

**The method.** Go's build cache keeps the verbose output of every package that has passed. It had 510 of those, 8 to 34 for each package. We tabulated every number that a test logs.
That cost no run, and found two tests that had been passing by luck. We also stopped random nodes with SIGSTOP, for up to 0.7 or 2 s, about every second.

| Test | Limit | Seen | What we did |
|---|--:|--:|---|
| `TestManyClientsTakeTurnsWithAVeryWideRowEach` | 256 MB | 200 to 247 | Fixed the product: [2311](2311-a-wide-commit-waits-for-a-compaction.md) |
| `TestCatchesMissingSafeguard`, a unique value | 1 duplicate | 0 to 4, of 5 races | 15 races. Both of its runs would have missed about once in a thousand. |
| `TestManyHostileClientsCostNoNodeItsMemoryOrLease` | 512 MB | 346 to 424 | Nothing |
| The other wide rows | 320 MB | 156 to 219 | Nothing |
| `TestAScanLargerThanMemoryStaysInsideIt` | 192 MB | 146 to 164 | Nothing |
| The other eleven safeguards | 2 runs | always the first, of 16 | Nothing |
| `TestAnIdleNodeIsSmall` | 100 MB | 84 to 91, of 24 nodes | Nothing. 62 MB of it is the code. |
| `TestManyUpsertsInDifferentOrdersTakeTurns` | 20 retries | 1.0 to 1.1 | It has its 600 rows again, except under the race detector. |

CI's report now lists each wait that has used a quarter of its two minutes, so the next such test shows before it fails. Under `-count` the report had let a later pass hide a failure's output, but not its exit status.

**The time quorum follows etcd's voters about a second later.** `TestEtcdGrowsWithTheCluster` killed the founder in that second, when the quorum was still the founder and one other.
Every wait for voters now waits for the quorum too. By reading, a founder that registers late leaves the same gap, so a test's cluster waits for that when it starts. None of 18 logged foundings showed it.
The product could keep such a node from being ready, or count founders that have not registered. We tried neither.

**Row locks.** A leader that stalls for 300 ms is deposed, and loses them. Under stops of up to 2 s, a case of `TestAlterTable` failed in the first run. Without elections it passed three of three.
Twelve more tests that fail no node and keep a block open now run so. The console's hot row has a cluster of its own, and again may lose no lock. The feed's, the routines' and undo's tests passed under stops of 0.7 s, and 18 other recent ones under stops of 0.4 s, once each.

**Sleeps.** Four in `test/disk` stood for "node 4 has logged the outcome". A fault point now says so. The gauge of open attempts would not do, since it is sampled and so can be a stale 0.

**The tests of [2275](2275-keep-the-time-on-starved-nodes.md).** There are only two, and each fails when its fix is taken out. No test guards the pauses that count from the request, the probes beside a slow etcd, or the spacing of forced collections.

**What is left.** A write to etcd that takes 1.9 s still costs the cluster its time. That failed `TestWideCommits` under the race detector, at a load of over 200 on 32 cores.
The leases of 2 s in `test/backfill` lapse on such a machine too. Tests that hold a job on its owner still hang if that stalls for 2 s. Nothing new is known of the paused node of `TestSleeperWriter`.

# Three flaky tests exposed a lagging jobs view and a needless reset of etcd sessions

Status: current.

One CI run failed in `TestSessions`. We then read the timed tests for the same mistake, and ran them
on 20 cores at a load average of 200 to 500. All figures here were measured.

## A running job with no index

**Symptom.** `ledgerline.jobs` said that a build was running, and `ledgerline.indexes` did not list its index.

**Cause.** There were two ways to get there.

1. The test was wrong. A job runs from when it is recorded, and its `index_state` is `absent` until its first step.
2. The system was wrong too. `ledgerline.jobs` reads etcd, and the other views read the node's leased schema. So a job could
   show `write-only`, and the next statement on that node find no index at all.

| Option | Against |
|---|---|
| `ledgerline.indexes` reads etcd too | It would be ahead of `pg_indexes` and the planner, and would fail without etcd. |
| `CREATE INDEX` records the job and the index together | The gateway would publish versions, and would wait for a straggler before it had a job to show. |
| `ledgerline.jobs` waits until the node leases what it shows (chosen) | A node that misses a notification answers up to a quarter of a lease late. |

`TestAnIndexIsNeverBehindItsJob` stops a node's notifications of catalog changes, and fails without the fix. The test of cancelling now waits for
`write-only`. Before, it could cancel a job that had nothing to roll back.

## 57P03 from a healthy etcd

**Symptom.** Once, a test in package `table` got "the control plane is unavailable" from an etcd of one member in its own process.
It was 1.12 s old, too young for any timeout.

**Cause.** Our client ends its session when the member's term changes, since writes may have been lost with the old leader. But after an election a
member reports the new leader first, and the new term only once it has applied an entry of that term. A session made in between took the old term. Its
next check ended it, and failed the writes under way. Any election opens the same window, for about one sync.

**Why it was rare.** The client tries a member every 50 ms, and 200 starts showed nothing. Trying every millisecond, 25 of 90 starts lost their session.

**Fix.** A new session asks once more, with a linearizable call, which makes the member catch up. That left 13 of 90: a lone member
passes such a call without having applied anything. It forwards no write either, so its term is now ignored. That left 0 of 90.

## A replica that was not there yet

`TestASnapshotDoesNotEraseAPiece` failed in one of its first four runs. Two nodes are enough to commit, so the test could go on to ingest into a third
that had no replica yet. Others stopped a node that the third was still waiting to hear from. Real nodes are not ready until that is over.
These tests now wait for it too.

## What did not help, and what is left

- Fewer threads for each node. A node under the race detector took 2.62 s of CPU with `GOMAXPROCS=20` and 2.57 s with 4, to start, idle for 10 s and take 1,000 inserts.
- Waiting for the preferred leaders before a test on real processes. They led already in 24 starts of 24.
- The property tests draw new seeds in each run. Those of the encodings passed 30,000 cases each.
- Tests that inject no fault still assume that a lease, in some of them 2 s long, can be renewed in time. Under the race detector with about a third
  of a core for each cluster, nine failed, and in each a node had lost its lease or the cluster's time, or had failed to renew. The suite allows
  itself two cores for each cluster, but cannot see other work on the machine. We loosened none of them. Without the detector, at a load of 500, six
  failed, all with 57P03. A sample then showed the nodes' threads waiting about 20 times as long as they ran, and no sync of etcd's log above 128 ms.
  At a load of about 100 the whole suite passed under the detector.

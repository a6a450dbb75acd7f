# A statement waits up to 10 s for a lease renewal that may still succeed

Status: current.

## Symptom

Seed 12 failed once on a busy machine, before any fault ([83](083-scenarios-wait-for-their-race.md)). Two nodes answered 57P03,
one of them for two seconds, and no renewal had failed. Other tests had seen 57P03 after stalls of some seconds.

## Cause

We suspected that new versions had shut the node out, which would break P4. The history speaks against that. The version had been
the same for nine seconds when the first lease lapsed, and the node was only ever seen on that one until then. But a read
of `ledgerline.nodes` took up to 1.8 s, and the lease was 2 s. We did not record how long the renewals took.

Three things turned a slow etcd into errors.

1. A lease's period starts when it is asked for, but the pause between renewals ran from the answer. So it lapsed once a call took
   about 0.8 s.
2. A statement waited one second for a lease, even with a renewal under way.
3. It did not wait at all after one failed renewal. The first renewal after a stall often fails, as the node does not have the
   cluster's time yet.

Earlier tests cut etcd off or left it alone. None made it slow.

## Options

1. **Longer leases in the tests,** or excusing slow renewals in the checker. Users would still get the errors.
2. **More slack in the clock.** A longer life for a clock sample also lengthens a cold start, and a longer timekeeper term lengthens
   each failover.
3. **Always wait.** A node that is cut off would hold its clients, who could be served elsewhere.
4. **Wait while a renewal may still succeed.** This is what we did; the others were not built. A statement waits up to 10 s, unless
   renewals have been failing for 2 s. The pause between renewals counts from the request. Nothing is served without a lease, as
   before.

The cost: a node that is cut off may take up to 2 s longer to refuse. With the default lease those have passed before the lease ends.

## Measured

One run of each. First a lease of 2 s, with each call to etcd delayed, and 400 statements in 20 s.

| Delay | Found no lease, before | After | Refused, before | After |
|---|---|---|---|---|
| 0.9 s | 47 | 0 | 0 | 0 |
| 1.3 s | 188 | 183 | 0 | 0 |
| 1.7 s | 331 | 330 | 96 | 0 |

Then four writers, the default lease, and every node paused at once.

| Pause | Errors on one node, before | After | On three, before | After |
|---|---|---|---|---|
| 4 s | 0 | 0 | 0 | 0 |
| 8 s | 8 | 0 | 5 | 0 |
| 14 s | 12 | 0 | 10 | 0 |

A node that is starved for longer still answers 57P03. So may a statement that loses the cluster's time between its lease and its commit.
We did not repeat the starved runs of the overload tests.

## A seed that reached no race

The same run got through two faults in its 20 s, and so reached none of the rare races that the nodes count. The rule that such a run
fails stays. A kept plan now goes on with its faults until it has reached one, for up to two minutes more. The counters are also read
once more at the end, with time for slow nodes to answer. To try it, we counted only the rarest races and gave the faults 1 ms. Plans
12 and 1 went on for 10 and 25 faults, and passed.

## An independent check

Someone who wrote none of them read the changes to existing tests from 83a4360 to cd1ee59.

| Change | Finding |
|---|---|
| Safeguards: two runs in place of ten; a leak fails | Stricter. |
| Longer leases and retention in the scenarios | As strict. They remove other reasons to refuse a write, which hid the safeguard. |
| A recovery timeout of 2 min or 5 s, where it was 15 s | As strict. These runs never had to recover in that time, and that timeout is not among the checks that count as a catch. |
| The commit wait, under a clock interval widened by 500 ms | A grosser fault than 30 ms. But the check compares timestamps with no tolerance, and the seeds still draw 30 ms. Accepted. |
| One lag at the delete-only state, not twenty at random; one frozen leader, not three paused | Surer, and narrower. The seeds still lag and pause nodes at random. Accepted. |
| The torture's setup asks again on 57P03 | Weaker. It could hide a healthy cluster that refuses `CREATE TABLE`. Accepted: the other tests of real nodes make their tables with no retry, and the checker already excuses a machine on which renewals fail. |
| Plans in place of seeds | As strict. Every seed is kept, with the same lengths, and five have two plans. |
| `TestOnlyALongStandingQueueIsRefused` | Stricter. The rule changed, and the test asks for the exact moment where it had a lower bound. |
| `flipByte`, `TestTheCacheIsBounded` | The same byte, and the same sum and bounds. |
| Tests of `txn` and `replica` begin after the founding | No assertion changed. They no longer meet the founding by accident. |
| The model of the commit; `onlyACancelRollsABuildBack` | Stricter. The old cases stand, and there are more. |
| The tests of `Underlay`, which the side-write buffer replaced (449c865) | Narrower. The power still fails before each disk operation of an ingest, but not of the draining of side writes, where a node is killed at one point only. No test copies a shard in the midst of it. |

The last has since been made good ([110](110-reused-iterator-missed-a-commit.md)). Nothing else had to be restored.

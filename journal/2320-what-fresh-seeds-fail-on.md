# What fresh seeds of the simulation fail on

Status: current.
Subject: Fault tests and the checker.

**The problem.** CI draws 65 fresh seeds on 32 cores, and about one in 300 had failed. We ran about 880 more. Some 500 were as CI draws them.
The others had features added, or had the faults cut out so as to repeat the timed parts. None lost data or gave a wrong answer, and twelve replays had the same traces.

| Failure | How often | At fault | Now |
|---|---|---|---|
| Ended after 20 minutes of real time | Once, on starved cores | The script | Fixed |
| A read was served after its lease | Once | The checker | Fixed |
| An insert was over its bound during a unique build | 4 of about 180 seeds with that experiment, which one seed in 40 has | The product | Open: [2321](2321-two-ways-in-which-a-unique-build-delays-an-insert.md) |
| 0A000 for a table lock during an upgrade | Once | Our choice of variants; no seed draws both | |

## A limit on processor time

CI runs seeds at idle priority, where they got a tenth to a fifth of a core. The mean seed needs 43 s of one, and the largest 310 s. So a sound seed could reach the limit.
It now counts processor time, which is what a loop uses. CI's four stages also share one pool, so that none waits for another's slowest seed.

## A lease runs in the cluster's time

In seed 1799520000368 at 7b2b99bc, a node with a lease of 2 s answered a read that began 2.175 s after it was cut off from etcd. The timekeeper was frozen meanwhile, and the cluster's time fell 1.46 s behind.
The lease had not ended for anybody. The check now leaves the freezes out of the real time, and judges by timestamps within that extension.

## How near the bounds are

| Bound | The worst seen |
|---|---|
| A failover, 2 s | 0.48 s for a run's first, in the early seeds; CI times no other. 1.45 s when we timed six in a row: untraced |
| Settling, 120 s for each step | No whole run without experiments was over 193 s, of which 100 are faults |
| A write | 1.05 of its bound. Each of the slowest that we looked at was in the experiment `unique-few-values` |

The two fsyncs of a receipt ([2276](2276-the-bound-on-a-write-left-out-its-receipt.md)) now go only to a write whose gateway began a sync of its receipts during it, and answered right after.
The simulated disk records those syncs. It cannot tell whose receipt one holds. One of the four late inserts would have passed the looser bound.

## The cost of a seed

We guessed that the harness wasted time. The profile is flat: marking garbage takes 3%, our scheduler with its timers 4%, system calls 5%, and no function over 2.5%.
Huge pages for the heap saved 10 to 12% on each of three seeds, run once side by side, for up to a tenth more memory.

# Keep the side log and the worker process: on 26 and 64 machines a build takes 17 and 8 s, and the tail now limits the rate

Status: current.

## The question

The worker process ([250](250-bulk-work-in-a-worker-process.md)), the side log ([260](260-backfill-while-absent-and-catch-up.md)), early lock release and the faster failover were each measured on three or four VMs.
Their targets are for dozens. All figures here are measured, on 300 million rows and 800 shards, and [SCALE.md](../docs/PERFORMANCE.md) has the table.

## The side log against a write-only backfill

On 26 VMs at 75,000 requests a second:

| | Build, s | p99 of writes, before → during, ms | Messages a request, before → during |
|---|--:|--:|--:|
| Side log, two runs | 17.3, 17.3 | 74 → 83, 60 → 101 | 3.88 → 3.93, 3.86 → 3.93 |
| Write-only, with the side-write buffer, one run | 17.7 | 69 → 213 | 4.10 → 4.70 |
| Write-only, without it, one run | 91.8 | 41 → 62 | |

The times are equal. The side log adds a tenth as many messages, and needs no buffer, so it stays. One run does not show that it harms less: that binary also lacked a later fix to the verdicts on slow nodes.
The last row is what a build costs if it begins during an upgrade from version 2, which has no side log. We suppose that each ingest then waits for a flush, but did not trace it.

The catch-up took up to 7 s of a build at 110,000 requests a second. After it was made parallel it took 0.3 to 0.4 s, on 64 VMs.

## What went wrong

The first four builds took 20 to 34 s, with p99 of seconds, and 600 to 900 leaderships moved during each. Nearly every node had been called slow by its peers.
We blamed the rule, which compared a node with the fastest of 25 noisy peers, and changed it to the median. That changed nothing, and we then blamed short spells of slowness.
The cause was a merge of two changes that were each right alone. One made the log report a negative time while it delayed a sync, and the other subtracted that time as an unsigned number.
We had not looked at a single measured round trip before changing the rule twice. The stricter rule stayed, since it costs only a later verdict.

## What limits the rate now

64 VMs held 380,000 requests a second for 60 s, with p99 of 56 ms for reads and 89 for writes. They answered 450,000 with p99 of 156 to 184 ms, and 779,000 for two seconds flat out.

- **Up to 450,000, the tail.** The median VM showed only 3.7 busy cores, but lost one more to its host, and the worst lost four. Even at 190,000, p99 of writes was 36 to 79 ms.
- **At 750,000, a queue that we take to be the hot order's.** Flat out, writes waited for up to 24 s while p99 of reads stayed at 81 ms. On four half-loaded VMs the row takes its full load ([272](272-hand-on-at-the-grant-and-decide-chains-at-the-shard.md)),
  but here the machines were saturated, and a lock holder's messages wait behind everyone else's. We did not confirm this with `ledgerline.hot_keys`.

Next we would let a lock holder's messages go first, and refuse work for a row whose queue is seconds long, so that it cannot take every connection.

## What limits a build now

On 26 VMs the load phase takes 9 of the 17 s, and most of a task's time goes to copying SST files to the other two replicas, at the pacer's lowest rate. On hosts this noisy the pacer never leaves that rate.
Ending a load once a majority has the files, and a higher floor for copies, are the next things to try.

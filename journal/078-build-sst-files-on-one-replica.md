# Build a shard's SST files on one replica, and copy them to the others

Status: current.

One replica of each shard pulls the entries, sorts them, writes the SST files and copies
them to the other two. Journal 41 chose that by arithmetic. Here we built the other design:
every replica pulls, sorts and writes for itself. It lost. It is commit `36e4bc2`, and the
next commit removes it.

All figures are ours, and **on loopback only**: three nodes of `ledgerline dev` on 8 cores,
12 shards, 6 million orders, an index on `(buyer_id)`. Other work loaded the machine's other
cores and its disk, so trust the bytes and the ratios more than the seconds.

## Idle

We restarted one loaded cluster with each binary in turn, and built twice after each start.
Each cell is the first build, then the second. CPU is that of all nodes. Bytes are
`ledgerline_transport_sent_bytes_total`. `check_index` found nothing wrong after any build.

| 6,070,813 rows | Seconds | CPU-seconds | MB between nodes |
|---|---|---|---|
| One copies, run 1 | 1.28, 1.57 | 8.5, 10.7 | 160.4 |
| Each builds, run 1 | 1.86, 2.23 | 13.7, 16.4 | 179.6 |
| One copies, run 2 | 1.08, 1.30 | 7.2, 9.0 | 160.4 |
| Each builds, run 2 | 2.16, 2.08 | 15.7, 15.2 | 179.6 |
| One copies, run 3 | 1.31, 1.15 | 9.0, 7.9 | 160.4 |
| Each builds, run 3 | 1.85, 1.87 | 13.0, 13.5 | 179.6 |
| Ratio of "each builds" to "one copies", by medians of six | 1.5 | 1.7 | 1.12 |

Building on each replica does not even save the network. From the two totals, an entry takes
about 15 bytes in the shuffle and 8 in a file, where it is sorted. Two thirds of a pull
cross between three nodes. So three pulls cost 30 bytes, and one pull and two copies 26. On
many nodes nearly all of a pull crosses: 44 against 31, by arithmetic. A slow network should
therefore widen the gap. We did not measure one, nor keys that compress differently.

The comparison favours the design that lost. Only one replica reads the index back, in both designs.
That covers checksummed copies of the same files. It does not cover files made separately.

## Under traffic

`workload run --rate 12000 --warm-up 3s --before 8s --after 4s`, in the order run. Costs are
the workload's estimate of what the build added. Every answer and every audit was right.
No run was unharmed.

| | Build, s | CPU-seconds | MB | p99 of reads before, during, ms | of writes |
|---|---|---|---|---|---|
| One copies | 8.5 | 7.2 | 164 | 3.8, 344 | 8.5, 358 |
| Each builds | 16.0 | 16.6 | 195 | 586, 3,178 | 594, 3,195 |
| Each builds | 18.7 | 14.2 | 210 | 2.9, 6.0 | 7.2, 14 |
| One copies | 15.6 | 14.7 | 174 | 1.8, 4.2 | 3.6, 9.5 |

The machine's load average was 62 and 81 after the first two, and 34 and 26 after the last
two. The second was swamped before its build began. We did not find the cause of the stall
in the first. One more run of "one copies", after the second, hit our time limit and gave no
result. One usable pair settles nothing about latency; the choice rests on the idle runs.

## What failed

The first version waited for every replica, since nodes took their shards in any order and a
late one need not be slow. `TestTrapLateIngest` failed: one stuck replica held the build for
ever. So replicas now take shards in the same order, and the build waits for the last
replica only for the grace period that a copy gets. That first version, on 6,000,000 rows,
three runs in turn:

| | Seconds | CPU-seconds | MB |
|---|---|---|---|
| One copies | 1.28, 1.14; 1.22, 0.94; 1.57, 1.21 | 8.3, 7.8; 8.2, 6.1; 9.5, 8.0 | 157.7 |
| Each builds | 2.15, 1.83; 1.71, 1.53; 2.07, 1.64 | 15.1, 12.6; 12.2, 11.0; 14.5, 11.6 | 177.5 |

At `36e4bc2` the backfill tests pass, but for `TestEveryNodeWorksAndSpills`, which asserts
that no node writes every entry. We did not run the torture test on it. It is 94 lines
shorter, which is all that it has in its favour.

# Remove every mechanism that closes no fault and gains less than 5%

Status: current.

## The problem

A review of the code found mechanisms that our own journal showed to gain little or nothing. Each one still had to be read, tested and, later, covered by TLS.

## The rule

A mechanism stays only if it closes a fault, or gains 5% or more on the main job's numbers in alternating runs. Those numbers are the seconds that a build takes, and the requests a second for each core.

## What was removed

Commit `d48e71f` has all of these, and is the commit that they were last measured on.

| Mechanism | What it gained | Source of the figure |
|---|---|---|
| UDP datagrams beside each TCP connection | 6% of the machines' CPU at low load, and nothing at peak | [154](154-udp-on-quiet-connections.md) |
| One connection for both directions of a Raft pair | Nothing | [155](155-shared-raft-connection.md) |
| Socket calls that bypassed Go's scheduler | A part of 3% | [91](091-wake-fewer-threads.md) |
| Point reads that skipped the memtable | Less than the noise, and it once hid a lost update | [98](098-skip-the-memtable.md), [110](110-reused-iterator-missed-a-commit.md) |
| A number for each of a shard's SST sets | Nothing: the number was always 0 | |
| Nodes that batched others' lease renewals | No lease and no time; 40% of one core at 1,000 nodes | Measured for this entry |
| A tree that passed on changes of the shard map | No time; 8,000 reads of etcd while 100 nodes joined 400 | Measured for this entry |

A second round, after a survey of the whole journal for small gains, removed these too:

| Mechanism | What it gained | Source of the figure |
|---|---|---|
| Handlers that ran on a connection's reader, and senders that wrote to the socket themselves | 3% of a request's CPU; nothing that we could see again | [91](091-wake-fewer-threads.md), and below |
| Keeping etcd's leader, the timekeeper and the jobs' owner on different nodes | Never measured, and its cause was never proved | [128](128-keep-roles-on-different-nodes.md) |
| Reading a batched COPY's next batch during the commit of the last | Nothing on the main job. **Such a COPY is now about 20% slower** | [109](109-packed-writes.md) |
| One search for a long request for locks | No steady gain | [109](109-packed-writes.md) |

## The renewal batchers and the tree, on and off

We ran 1,000 node processes, and then 400, on one 32-core machine that did nothing else. There were three runs each way, in turn, with both mechanisms switched together ([raw results](../bench/results/renewal-batchers-and-map-tree-on-off.txt)).

| | On | Off |
|---|---|---|
| Entries in etcd's log a second, idle | 65-68 | 527-619 |
| etcd's leader, % of a core | 21-27 | 56-66 |
| A schema step, median, s | 0.13-0.27 | 0.18-0.22 |
| An index on an empty table, s | 1.31-2.58 | 1.54-1.86 |
| Leases lost when etcd's leader and the timekeeper are killed together | 0 | 0 |
| 100 nodes join 400: seconds until balanced | 25-27 | 26 |

The batchers do cut etcd's work ninefold, and in the two quieter pairs of runs they saved 0.2 to 0.3 s of a build's fixed cost at 1,000 nodes. That is 1% of the 30 s that a build is allowed.
Without them a schema step still takes a quarter of its 1 s target. So they went.

[137](137-fewer-calls-to-etcd.md) had built them on the estimate that 660 writes a second would be too much for etcd, and never tried it. The estimate of the writes was right, and the conclusion was wrong.

## What was measured and stays

Three more groups were switched off in turn, three times each, in a short Tallow run ([raw results](../bench/results/more-mechanisms-on-off.txt)).

| Switched off | Peak requests a second for each core | Build, s | p99 of writes in the build, ms | Decision |
|---|---|---|---|---|
| Nothing | 5,747-7,442 | 4.0-6.3 | 6.1-7.7 | |
| Inline handlers, direct writes and the pool of handler goroutines | 6,197-7,001 | 3.7-6.1 | 7.3-13 | Removed, but for the pool: without it, growing stacks took 5.5% of the CPU in one profile. |
| Reuse of Raft log segments, and the spacing of garbage collections | 6,398-6,875 | 6.1-7.6 | 11-14 | Kept. We had already written their removal, and expected no loss. We did not measure the two apart. |
| Commit callbacks, per-node prepare batches and two smaller things | 5,343-6,584 | 4.9-6.5 | 6.4-9.0 | Kept. These runs cannot resolve 5%, and [94](094-send-prepare-results-at-raft-commit.md) measured 22% for inserts, together with other changes. |

Load-based leadership transfer stays too ([241](241-keep-load-based-leadership-transfer.md)). So do the bulk ingest of COPY and the plan cache for unprepared statements, although the benchmark's numbers depend on neither: other users would notice.
Relays and the one-call shuffle matter only in large clusters, and have not been measured on and off.

## The Tallow run, before and after

Four short runs of each, in turn, on 6 million rows ([raw results](../bench/results/tallow-before-and-after-the-cleanup.txt)). "After" has all the fixes for lost writes too.

| Median, and range | `d48e71f` | After |
|---|---|---|
| Build, s | 8.7 (8.1-10.7) | 8.4 (8.1-9.9) |
| Peak requests a second for each core | 6,292 (6,038-6,930) | 6,223 (5,371-7,211) |
| p99 of writes during the build, ms | 7.3 (5.6-18) | 9.1 (8.3-23) |
| p99 of writes after it, ms | 7.7 (5.5-13) | 14 (6.4-19) |
| Load, thousands of rows a second | 901 (540-906) | 848 (799-885) |

The two main numbers did not move. The medians of p99 and of the load are worse, with overlapping ranges, and four runs cannot say whether that is real.
If it is, the first thing to try is to put the inline handlers back.

## The size: a missed target

The server was meant to lose 3,000 lines. It lost 42, from 64,251 to 64,209, counting every Go file under `internal` but tests and tools.

| | Lines, about |
|---|--:|
| The mechanisms above | -1,980 |
| Duplicates and dead code | -190 |
| Splitting the large objects, and comments in whole sentences | +700 |
| Moving side effects out of `if` headers | +220 |
| Assertions | +250 |
| Versioned formats, and the quota and tuning packages | +330 |
| Two late fixes, journals [232](232-validate-a-dropped-index-against-the-rows.md) and [237](237-a-restarted-etcd-member-begins-a-new-term.md) | +630 |

The survey found about 900 more lines that may fail the rule, most of them named in the section above. The largest other candidate is speculative updates, over 400 lines, which wait for one general way to serve a hot row.

## The paths, before and after

| | `d48e71f` | Now |
|---|---|---|
| Commit paths | 4: one shard, parallel, last-agent, pushed-down update | The same 4. The first three now share one function, and the last two another. A transaction that only locks rows now rereads them at its commit, and writes nothing. |
| Read paths | 4: row cache, iterator, iterator past the memtable, SST scan | 3: row cache, iterator, SST scan |
| Ways into Pebble | 6: applied batch, GC batch, bulk ingest, index ingest, snapshot, dropped index | The same 6 callers, of three ways in: a batch, `Ingest` and `Replace` |

## What we do not know

The runs with 1,000 nodes were on loopback, where a packet costs less than between machines. If etcd's leader runs on a two-core machine that also serves traffic, two thirds of a core may matter at 1,000 nodes.
The simpler remedy is then a longer lease, or to keep shards off etcd's members.

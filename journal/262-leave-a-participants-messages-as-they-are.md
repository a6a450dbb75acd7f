# Leave a participant's messages as they are: two ways to cut them saved no CPU

Status: current.

## The problem

On 26 machines p99 of writes after a build was 1.6 times that before it, and the goal is 1.25. Each index entry on another shard is one more participant in a write's commit, for good.

## What a write costs

`go test ./test/cost -v -run AnIndexAdds` counts this on three nodes, one statement at a time. On many machines no call is local, so the calls below are the test's bounds; the rest is measured
([raw](../bench/results/cost-of-a-participant.txt)).

| Without → with one index | Log entries | Calls and outcomes | Raft frames | Fsyncs, on all replicas |
|---|---|---|---|---|
| Insert | 1 → 2 | 1 → 4 | 4.9 → 7.2 | 3.5 → 5.3 |
| Update of another column | 1 → 1 | 1 → 1 | 4.6 → 4.5 | 3.3 → 3.2 |
| Update of the indexed column | 1 → 3 | 1 → 7 | 4.9 → 9.2 | 3.5 → 6.5 |
| Delete | 1 → 2 | 1 → 5 | 4.5 → 6.9 | 3.3 → 5.2 |

A participant already has only one log entry, since its outcome rides on the shard's next one. On 16 nodes under the Tallow mix it costs a call, a reply, an outcome message and 3.4 Raft frames.
All outcome messages together are 5% of the traffic's messages. CPU was measured for the mix, and not for each kind of write.

## What was tried

Sixteen nodes on four eight-core VMs, 480 shards, 12,000 requests a second, three runs of each in turn:

| For each request | Socket writes | Fsyncs | Server CPU, µs | p99 of writes, ms |
|---|---|---|---|---|
| Unchanged | 4.34, 4.28, 4.47 | 0.76, 0.71, 0.90 | 693, 640, 636 | 28, 64, 10 |
| The outcome of a prepare that only adds keys waits up to 5 ms for another frame (ab1d779) | 4.34, 4.36, 4.36 | 0.85, 0.87, 0.88 | 703, 682, 674 | 15, 14, 13 |
| That, and an entry goes at once to only one follower (ee121b8) | 3.94, 3.98, 3.98 | 0.69, 0.76, 0.75 | 653, 665, 672 | 42, 12, 15 |

The first saves 2% of the writes that are not Raft's, and the second 9% of all. Neither saves CPU that could be measured, and p99 is the hosts' noise. Both have a price: a scan of a busy span waits
for the delayed outcomes, and a commit can no longer ignore one slow follower. On 400 machines few frames share a peer, so the first would save nothing. Both are removed.

## The wrong guess

The 1.6 compared two different mixes: after the build, 4% of the requests read a buyer's orders from many shards. The benchmark now has a phase with the index and without those reads (`--same-mix`).
In one run on 26 VMs ([raw](../bench/results/same-mix-26-vms.txt)):

| | Before | Same mix | After |
|---|--:|--:|--:|
| Messages a request | 3.65 | 4.15 | 4.67 |
| Machine CPU a request, µs | 726 | 754 | 816 |
| p50 of writes, ms | 23 | 23 | 26 |
| p99 of writes, ms | 147 | 102 | 111 |

So half of the added messages are the buyers' reads. That run's hosts were so busy that its p99 says nothing about the goal.

## What would make it small

An index entry needs no check, and can be derived again from its row. So its shard could hold it in memory and answer at once, and log it later with other entries, while the row's shard keeps it durable.
That would leave a call and a reply. But a new leader of the entry's shard would have to ask every other shard for such entries before it served, so one shard without a leader would stop others. It was not built.

# A split gives its children files

Status: current. It changes how [420](420-split-by-copying-into-new-shards.md) copies the snapshot.
Subject: Placement and leadership.

## The problem

A split sent every version through its children's Raft logs. Only the reading was paced. Three nodes then logged, applied, flushed and compacted each version at full speed, in the log that the traffic's commits wait for.
A shard is in index order and is divided by hash, so each version must be read and written once. That is the floor: about 1.1 µs with Pebble's iterator and writer.

## The options

| | |
|---|---|
| **The parent's leader writes files, and each replica copies and ingests them** | The work for each version is done once. The sideloaded entry of [224](224-index-files-are-part-of-their-log-entry.md) makes the files as durable as the log. |
| Each replica divides its own copy of the parent | Nothing crosses the network, but it is three times the CPU, which is what the traffic spares least. |
| One set of files for a whole child | Less code, but a change of leader would lose minutes of work on a large shard. |

So the snapshot goes in *parts* of 64 MB. The writer offers a part's files until it is logged. A replica that comes later reads the same range of keys from a peer's store. The changes since the snapshot still go through the logs.

## Traps

- **A part ends only between two keys.** A late replica may read two parts from two peers, of which only one has collected its garbage. Cut within a key, it would get an old version without its tombstone.
- **A part may be ingested and never logged.** It holds whole keys of the parent's history, which the other replicas get in another part. That fails if the parent has lost data since, so a refill ([1521](1521-a-parent-fills-its-children-again.md)) still uses the logs. So does a cluster that is being upgraded.
- **Garbage collection is paid for by applied writes,** so a part's entry carries a tally.
- **Parents are erased half a minute late,** and quick splits leave many at once. A split that lacks space now waits for them, where it would have failed.

## Measured

Three nodes on eight cores, 5 million rows, 23,000 requests a second, going from 12 shards to 24. Three runs each, in turn; the first pair's host was noisy before the split began ([raw results](../bench/results/many-nodes-and-splits.txt)).

| | Shards split in 18 s | p99 of writes in the median second, ms | In the worst |
|---|--:|--:|--:|
| Through the logs | 3, 4, 4 | 28 → 49, 6.3 → 35, 6.0 → 34 | 115, 86, 57 |
| Files, and three at a time in place of two | 6, 6, 6 | 14 → 13, 6.9 → 8.0, 5.4 → 6.7 | 20, 21, 16 |

**The harm is mostly gone, but the aim of three builds' time is missed by far:** 20 million rows would take about two minutes. We had expected 45 s.
The rate fits a quarter of a core on each node, the least share of work inside a node, which backs off whenever a goroutine waits. That is inferred from the CPU for a version, and was not traced.

## Next

Run the reading and writing in the build's worker process, which has idle priority and several cores. Its scan must then give every version, and its writer take many timestamps and make a filter. Reading is two fifths of the CPU, and writing half.

Filling a new node was left alone. A snapshot already bypasses the log and is ingested, at `--move-rate` ([123](123-throttle-replica-moves.md)), but it is decoded and written again key by key.

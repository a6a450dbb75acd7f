# Throttle a move's snapshot by bytes and by CPU

Status: current; [224](224-index-files-are-part-of-their-log-entry.md) replaces the counting of an SST set's holders.

## The throttle

A snapshot went as fast as it could. That was right while it only ever repaired a replica. For a move it is not.

A rate of bytes spares the network and the disk, but not two cores. The pace of a build spares the cores, but
knows nothing of a link. A move's snapshot now keeps to both, at each end. Two kinds of snapshot are not
throttled. One is a snapshot for a voter, which the shard may need for a majority. The other is a learner's
second snapshot, since the log was truncated past the first while it was being sent, and would be again.

Measured with `bench/rebalance.sh`, one run each: a fourth node joins three, each on two cores, with 5 million
rows in 12 shards and 15,000 requests a second. It takes nine replicas, 690 MB on disk. The disk was shared with
other work. Latencies are the p99 of one second, in ms, for the median second and the worst.

| | Balanced in | Reads before | Reads meanwhile | Writes before | Writes meanwhile |
|---|---|---|---|---|---|
| `--move-rate 32MB` | 30.4 s | 3.1, 12.9 | 4.2, 36.9 | 5.6, 17.8 | 7.6, 42.2 |
| `--move-rate 0` | 7.6 s | 2.8, 14.2 | 94.7, 261 | 5.4, 17.8 | 99.8, 266 |

No request failed. The throttled run's two worst seconds came near its end. We did not find out why.

## A build's entries could be lost by a move

We found two holes by reading, before any test showed them. A build's entries are not in the log
([29](029-ingest-outside-the-raft-log.md)). A majority has them, and a replica that missed them stops at that entry of the
log until it has fetched them. It goes on acknowledging entries meanwhile, so the membership can change around it.

1. It asked only the members that it knew of. If both had moved away, it asked for ever. It now asks the
   nodes in the map too.
2. One of the two that had the entries could be removed, and erase itself as soon as the leader told it so. One copy
   was left, and one lost disk would have stopped the shard for good. Now a replica erases itself only once a majority of the
   voters have *applied* its removal, and so hold all that came before. And the leader counts the holders as it
   logs the SST set ([161](161-three-unbounded-waits.md)).

The one earlier test of a move during a build replaced a single dead node, between two phases.

## Checks

A test holds a unique build in each of three phases while a whole node's replicas move, under checked traffic.
`torture --moves` drains node after node during its faults. Thirteen seeds of 100 to 120 s, on four to seven
nodes, all passed. It is not yet among the kept plans that `go test` runs.

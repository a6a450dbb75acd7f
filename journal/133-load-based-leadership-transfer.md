# Transfer leaderships away from a busy node by load

Status: current; measured again, and kept, in [241](241-keep-load-based-leadership-transfer.md).

## The problem

The shard map gives each node the same number of leaderships. Shards are not equally busy, and machines are not equally fast: those that we can rent differ by a factor of two.
A client's request may touch any shard, so the busiest machine sets everybody's p99.

## Who decides

| | Cost at 1,000 nodes |
|---|---|
| The elected balancer, from reports of load | a report from every node every few seconds, and a map update to every node for each move |
| Each node, with its Raft peers | a few bytes on replies to heartbeats |

A leadership can only go to one of the shard's two other replicas, so a central party would know nothing more that it could use. We chose the second.

The message that starts the new leader's election marks it as a *load-based transfer*. The new leader then does not return the leadership to the preferred leader, as it
otherwise would. The mark lasts for that Raft term. After a crash or an election it is forgotten, and there is no state to clean up. We tried on paper to do without the
mark, by the rule "keep the leadership while the preferred leader is busier". A good transfer leaves the two about equal, so that rule undoes it.

## What is measured

**How little the processors idle**, from `/proc/stat`, or the process's own use of its threads if that is more. The process's time alone would not do:
on two-core machines we saw it take half a core while the kernel and the client took nearly one. Nodes that share their cores all read the same, and move nothing.

**A leadership's cost** is guessed as its part of the node's requests and statements. The peer's own figures say what a request costs there, within a factor of two.

## Not flapping

- A node gives up a leadership only above 60% of its CPU, and only if the peer would end ten points below where this node was. A leadership returns if its preferred
  leader would stay under 40%.
- A node judges itself by the lower of its last two readings, two seconds apart, and tells its peers the higher.
- A node whose leaderships have changed, or that builds an index or takes a bulk load, has no figure until it has two clean readings. Without one it neither gives nor
  takes a leadership for load.

`TestLoadBasedTransfersConverge` plays three machines of random speeds with random steady traffic. It passed 300,000 cases.

## What a leadership transfer costs

A gateway sends a commit's outcome to the leader that it knows. After a leadership transfer that is the old one, and the new one learnt it at its next check of old
prepares, up to 200 ms later. Readers of those rows waited. A new leader that inherits prepares or locks now checks them after 1, 2, 4 ms and so on.

Six nodes, a read taking 2.2 ms, 13,000 requests a second, 800 of them on one row. That row's node was made to give up its two leaderships and take them back, three
times in 18 s. No request failed. The slowest request of each five seconds with leadership transfers, in ms, from one run each on a busy host:

| | Other reads | Other writes | Reads of the hot row |
|---|---|---|---|
| Before | 17-49 | 46-91 | 38-67 |
| With the early check | 15-36 | 16-38 | 16-36 |
| Periods without a leadership transfer, both runs | 9-27 | 32-73 | 30-56 |

So a leadership transfer is now lost in the host's noise. We expected stalls of 200 ms before the change, and saw none above 104. The new leader also begins with an
empty row cache. The table here was small, so that cost is not in these figures.

## A slow machine

Six nodes, five with two cores and one with one, at 26,000 requests a second. The small node transferred one of its two leaderships, and nothing else moved. One run:

| | Its core | Reads, p99 | Writes, p99 |
|---|---|---|---|
| The two periods before | 0.75 | 9.9, 8.5 ms | 17.9, 15.0 ms |
| The two after | 0.68 | 4.1, 4.2 ms | 8.7, 8.8 ms |

## Even load, and a build

Six nodes with two cores each did the Tallow run on 4 million rows: 25 s flat out, a build at half of that, and 15 s flat out again. No leadership moved under the
traffic or the build. One moved as the traffic ended, for nothing: the node's load was from before, and the shard's rate from after. A leadership must now cost at least
one point of CPU to be transferred.

## Limits

Only the leadership moves. A node's work as a gateway and as a follower stays, and that is most of it. Three slow machines in one pool cannot help each other:
that would take moving replicas by load, which we do not do. A container's CPU quota is seen only through the number of threads that Go gives the process.

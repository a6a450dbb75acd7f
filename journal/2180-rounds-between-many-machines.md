# Read keys ahead of their round, and give each node a share of the members

Status: current.
Subject: Time.

## The problem

On 64 virtual machines a bare round trip took 2.5 ms at the median and 15 at p99, but the median read took 20 ms and a write 41, even at 100,000 requests a second.
At 300,000 a healthy node made 171 rounds a second, one at a time, each as slow as the slowest of three members: 5.8 ms. So a statement waited about 9 ms for the time.
By then some commit had raised the registers, so checks failed, and nearly every read waited first and began only afterwards. The floor is one round trip.

On one machine, size alone was no longer the problem. On the same 24 cores, 72 nodes served 0.74 to 0.85 of what 24 did ([raw results](../bench/results/many-nodes-and-splits.txt)).

| Nodes | A request: µs | Wake-ups | Writes to peers | Of those, for rounds | Syncs | Idle, a second: wake-ups | Writes |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 24 | 376 | 2.8 | 3.8 | 1.3 | 0.15 | 700 | 66 |
| 72 | 556 | 6.5 | 4.3 | 1.2 | 0.31 | 550 | 57 |

What grows is that less is shared: each thread that wakes, and each sync, does less. TCP's bare acknowledgements were not counted.

## What was done

**Keys are read ahead.** The leader reads at the snapshot plus a *lead*, which follows what the rounds find. A key's answer holds at every time from its newest version to where it was read.
So the snapshot settles at the round's answer or at that version, whichever is later, and the read stands if that is within the lead. Scans do not lead, since only a key's `Seen` is known to be exact.

**A node with spare cores hurries,** if the network is slow and six statements share a round. Its rounds overlap, and take the first three answers of five. The commit wait's round begins beside the replication.
Rounds used to overlap only while the typical one was under twice the shortest, which is never so on a network with a long tail.

**Each node has a share** of 16,000 rounds a second at the members, which is 250 on 64 nodes. Beyond it, it waits for the next, or asks a relay if that is quicker. With rounds of 3 ms, that is from about 100 nodes on.
So an idle cluster of any size asks the members directly, and a busy one does not overload them. Relays used to begin at 96 nodes, whatever the load and the network.

| 10 nodes with added jitter, 15,000 a second; medians of three | Read p50, p99 | Write p50, p99 | µs | Writes to peers |
|---|--:|--:|--:|--:|
| Before | 12.3, 47 | 31, 83 | 419 | 2.7 |
| After | 7.0, 39 | 26, 73 | 517 | 4.6 |

The peak of 72 nodes, whose cores are all busy, stayed within its range: 43,200 to 49,200 against 38,800 to 48,500. **The changes were not timed one by one.**
Two more followed these runs, and were not timed either. Hurrying then began at four statements a round, which the last column made us raise. And 6% of the requests on 72 nodes read twice, since a burst of failures counted as one.

## What was not built

| Option | Why not |
|---|---|
| Confirm a read at its own shard, by a follower | It is one round trip at any size, but one more call for each read, where rounds cost a tenth of one on 64 machines. It also confirms only the data: a gateway that was frozen with two replicas could read a dropped table. Fencing that needs every shard before a lease may expire, so a dead shard would stop all DDL. |
| Move the snapshot itself ahead | Written first. A REPEATABLE READ block would then see a commit that began after its first statement had ended. |
| A token bucket that switches to the relay | Written first, with 8,000 rounds a second. The counters of the 64 machines showed that it would have sent nearly all of them through relays, while their members had cores to spare. |

**So through relays a read by key still takes two round trips and a wait.** That aim is missed for busy clusters of over about 100 nodes.

## The hot row still caps the cluster

This is arithmetic. At 750,000 a second, 75 blocks a second lock the busiest order. One that locks it first holds it for two round trips and two rounds, about 22 to 30 ms there, which allows 330,000 to 450,000.
That is where the queue was seen to grow. Rounds that take the first three answers should allow a third more. Without any round it would be barely enough.
The next step is to run a block's later `Confirm` beside its call for a lock.

## Wrong guesses

- We expected the members to be saturated at 50 nodes. One that answered 7,500 calls a second used 0.15 cores more than another node.
- We gave the simulation's seeds a lead of 30 ms, and its bound on waits failed at once: a lead delays the shard's next commits. That is why it is at most three rounds and 15 ms. `WITH=long-lead` runs that variant without the calm part.

# Do not read at followers: it saved no CPU

Status: removed; this entry records the removal.

Built, measured and removed. The code and its tests are in commit `164ca0f`.

## The problem

On three nodes every gateway holds a replica of every shard, yet two reads in three travel to a leader.
We put that trip at a quarter of a request's CPU. That was a guess from profiles, and it was wrong.

## The design

- A follower whose gateway wants its shard 200 times a second says so in its replies to heartbeats. Below that nothing changes.
- The leader then *promises*: whatever commits up to 2 ms from now is in the leader's log already, up to this index. It keeps
  the promise as if it had served a read at that time, inside its lease. So a successor keeps it too, even after a transfer.
- Promises travel in Raft's frames. One gets a frame of its own only when a read arrives for want of it. There is no timer.
- A follower that has that entry answers gets and short scans up to that time, by the leader's own code and with a row cache of its own.
  If an unapplied entry or an unresolved prepare touches the keys, or in any other doubt, the read goes to the leader.

It gave no wrong answer. We took out six guards in turn, and a directed test failed for each. One of those tests passed at first, after
ten seconds: a follower that kept reading at one time never noticed that an entry had applied. Two torture seeds passed, with promises of
20 ms and no threshold, and their nodes counted some hundreds of reads at followers. They, and the runs below, came before that last fix.

A reviewer found no wrong answer either, but one harm, which the commit still has: a node that has given up its leaderships for a bad disk
would go on reading that disk as a follower. It should ask for promises only while it could lead.

## Measured

Three nodes on eight cores, 8 million rows, the Tallow traffic. Each run had 25 s at the peak to warm up, 15 s at 24,000 requests a second,
and 10 s at the peak again. Four pairs ran side by side on a busy host, each binary always on the same cores.
Latencies are the median of three periods of 5 s, in ms.

| | At the leader | At a follower too |
|---|---|---|
| CPU for a request, µs | 219, 192, 214, 219 | 219, 202, 209, 216 |
| Reads, p50 | 0.64, 0.40, 0.61, 0.60 | 0.39, 0.29, 0.38, 0.32 |
| Reads, p99 | 4.8, 2.1, 4.7, 6.4 | 2.8, 2.4, 2.7, 2.2 |
| Writes, p50 | 2.6, 1.5, 2.6, 2.4 | 3.0, 2.6, 2.9, 2.8 |
| Writes, p99 | 10.8, 9.1, 9.9, 13.8 | 8.2, 10.4, 7.9, 10.6 |
| Peak, thousands a second | 48, 51, 59, 48 | 48, 56, 46, 58 |
| Misses of the row cache | 18-21% | 28-30% |
| A build from a cold start, one run | 7.8 s | 12.6 s |
| Messages for a statement, in that run | 2.23 | 1.15 |

Followers answered 90-97% of the reads that would have travelled. A write in flight turned away 1.4%.
With promises of 1 ms, two reads in five found none. With 3 ms, one in twelve did, and the median write took 4.5 ms (one short run each).

## Why it saved nothing

- **The trip is cheaper than we thought.** In one pair of profiles the calls on sockets fell from 19% of the CPU to 16%, and
  Go's search for work from 13% to 10%. Clients and Raft keep the threads waking all the same.
- **Three caches miss more than one.** Each replica must read a row once for itself, and a miss costs about 50 µs, which is more than the trip.
  Reading the store rose from 7% of the CPU to 14%. Before followers cached the writes that they applied, it was 16%.
  A cache that is full would do worse, since it holds a third as many different rows.
- **The promises cost 2%**, and the commit wait is no longer hidden when replication takes less than 2 ms.

We thought of answering only from the follower's cache, and filling it from the leader's replies. A table of 100,000 rows shows the most that this could
gain, since 97% of its reads hit: 188 µs against 194, and the same peak (one pair). So we did not build it.

## The decision

Reads were quicker and writes slower, for the same CPU. That does not pay for 500 lines that make an exception to the rule that only the
leader serves reads, on which everything else rests. It is worth another try where a trip takes a millisecond or a message costs far
more. The promise would then have to outlast the trip, and every write would wait that long. We did not measure that, nor a lone client.
For a hot row, see [132](132-back-off-in-long-lock-queues.md).

# Back off waiters in a long lock queue, and batch single-shard updates ahead of them

Status: current; extended by [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) and [270](270-release-row-locks-at-the-prepare.md).

## The problem

At 750,000 requests a second the busiest order gets 2,600 reads, 260 changes of status, and 150 writes that hold its lock
through a commit on several shards: changes of buyer, and transactions over two orders. On loopback such a commit takes a millisecond, and nothing shows.

`bench/stress hot` puts six nodes on a core each, behind relays that make a read take 2.3 ms. It holds 12,000 requests a second
on other rows, and adds that mix on one. Each kind of request has its own connections, 3,600 of them for the hot writes.

## What gave way

We suspected the readers behind prepares, and the gateways' admission slots filling up. Neither was it. Hot reads took 3 ms
until the node was full, and `admission` already stops counting a statement that only waits.

1. **The lock is held for over three round trips**: its reply, the prepare, replication, the prepare result, the outcome. That allows 110 to 140 holders a second. So a
   lock queue forms.
2. **Pushed-down updates turned into ordinary transactions.** A change of status runs at the shard, and has the lock for microseconds. After 200 ms in the queue it gave up,
   and came back as an ordinary transaction. Now 410 a second wanted the lock for a whole commit, not 150.
3. **The waiters used up the node's CPU.** Every waiter returned to its gateway each 200 ms to look for a deadlock. With 3,600 waiting, that is up to 18,000 calls a second.
   The node's core filled, each holder kept the lock longer, and the other rows on that node went down with it.

## The fix

- A waiter's timeout grows by 200 ms for every four ahead of it, to 10 s. Those in front still find a dead holder in 200 ms.
- When more than four transactions wait, the single-shard updates gather for 50 ms and then go together, ahead of them. They never reach their timeout.
  Our first version let them through after every transaction. We changed it before measuring: each batch costs the next transaction a round of replication.

Both are in the shard's lock queue. A short queue is served in order, as before.

| In the last 5 of 25 s | Before, three runs | After, one run |
|---|---|---|
| The hot row's node, cores (0.5 without the row) | 0.84-0.99 | 0.60 |
| Other reads, p99 (3.3-13 ms without it) | 10-42 ms | 3.8 ms |
| Other writes, p99 (7-21 ms without it) | 23-69 ms | 8.3 ms |
| Hot reads, p99 | 41-85 ms | 9.0 ms |
| Changes of status, done a second of 262 | 32-47 | all |
| Their median | 17-21 s | 35 ms |
| Multi-shard writes, done a second of 150 | 18-53 | 109 |

The host was busy, and one earlier period of the run after the fix had a p99 of 38 ms for other writes. Some rates are up to 4% high, by a fault of the tool that is
since fixed. Every run is in `bench/results/hot-row.txt`, also a second one after the fix, which does not compare: datagrams bypassed the relays.

## What is left, and what we did not build

[Speculative updates](178-speculative-updates.md) have since raised this limit. **The row still took only about 110 multi-shard writes a second.** They are one request in 5,000,
so at this distance the cluster could not pass 550,000 requests a second, however many machines it has. The limit falls in proportion as the round trip grows. A client
with one pool of connections loses them all to that queue, and the servers cannot help it. `workload run --busiest` is there to tell this limit from the processors'.

The figures below are counted round trips, not measurements.

| | Would gain | Why not |
|---|---|---|
| Pass the lock on at the prepare, with the uncommitted row | the lock held for 2 trips, not 3.5 | The next writer would see a row that may yet abort. That is a new rule in the commit protocol, for less than twice the rate. |
| Run a change of buyer on the row's leader | 2 trips, not 3, for half of the holders | A sixth or so, for a second way to run a statement. |
| Refuse writers when the queue is long | the client's pool | It trades slow requests for failed ones. |
| [Read at followers](112-no-follower-reads.md) | two thirds of the reads | A follower cannot answer for a row with a commit in flight, and this row always has one. The whole mix cost its leader about a tenth of a core here. |

On machines where a call is more expensive, the hot node [transfers its other leaderships](133-load-based-leadership-transfer.md).

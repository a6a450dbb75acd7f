# Write a lock holder's messages at once, and keep the run queue short while transactions queue for a lock

Status: current; extends [272](272-hand-on-at-the-grant-and-decide-chains-at-the-shard.md).

## The problem

On 64 saturated machines, writes queued for 20 s while reads took 81 ms ([384](384-measure-on-26-and-64-machines.md)). We took that for the busiest row's queue, but had not confirmed it.

It reproduces on three nodes. With `--busiest 10` and 2,048 connections flat out, p99.9 of writes was 2.5 s against 0.26 s for reads, and `ledgerline.hot_keys` named the row, with 49 waiters.

The cause is plain arithmetic. A transaction block over two rows holds the first one's lock for two round trips between nodes and two to its client. The busiest order gets 75 such blocks a second, so all four must fit in 13 ms.
On idle nodes, `bench/stress hot` kept up with 2 ms added to a round trip, barely with 6 ms, and served 60 commits of 150 with 20 ms. That rate stayed level while the queue grew to 10 s, and nothing aborted.
So nothing collapses under a long queue, as we had feared of the timeouts in a chain of dependencies. The round trips are just too long, and on a saturated node they are mostly spent in Go's run queue.

## Options

Three saturated nodes of two cores, 2 ms apart, and 150 commits a second offered to one row. These are measured: the medians and ranges of six periods in three runs ([raw results](../bench/results/request-cost-and-hot-row.txt), part 3).

| | Commits of the row, a second | Their p99 in the second period, s | Other requests, a second |
|---|--:|--:|--:|
| As it was | 84 (60-104) | 3.9-5.3 | 27,600 |
| Urgent frames | 134 (104-159) | 1.1-2.5 | 33,100 |
| **That, and admit only below 8 runnable goroutines a core** | 156 (150-169) | 0.25-0.35 | 30,800 |
| That, but below 2 | 154 (149-159) | 0.16-0.21 | 25,200 |

A quarter of the admission slots also kept up, in two runs on a busy machine, but cost 30% of the other requests. It would also slow a node that has idle cores, which a limit on the run queue cannot.

**Urgent frames.** A connection's writer yields, or waits for up to 1 ms, so that frames can share a write. On a busy node that costs each hop a whole turn of the run queue. A goroutine that has yielded cannot be called back,
so each connection has a second writer, which is woken for lock requests, their replies, and prepares that release a lock. It takes the whole batch, so the order of frames is kept. In the Tallow mix about one request in twenty takes a lock.

**The run queue.** A holder's statements already skipped admission, but Go cannot run its messages first. So the surplus has to wait where a holder does not: at admission. A gateway one of whose lock requests has taken over 100 ms
applies the tighter limit for the next 2 s. That needs no new message, and every gateway with a client in the queue does it. A wait behind one long transaction sets it off too, which costs a saturated node about 7% for those seconds.

## Not built

**A bound on a row's queue.** The server cannot know how large a client's pool is, and PostgreSQL lets such statements wait. `lock_timeout` gives an application that bound, in its own terms.

**A cure for the 40001.** We did not reproduce it. By our reading, a block at READ COMMITTED gets it only if it has lost a lock. That takes an election, or a gateway that is suspected for 300 ms, and machines that lose half their cores to their hosts can cause both.
A block that has only updated rows by key, and read nothing, could compute its updates again, as it does for a tentative row. But its client would then not learn that the lock was lost.

# Check for a deadlock once, early, and ask the leader who waits for whom

Status: current.

## The problem

A transaction that waits for a row lock returns to its gateway from time to time, to look for a deadlock. Since [132](132-back-off-in-long-lock-queues.md), a waiter far back in a
long lock queue returns only after 10 s, because thousands of returns a second had filled the leader's processor. That delayed detection in three ways:

1. The transaction that closed the cycle did not look until its wait timed out.
2. A gateway knew only the holder that the leader had last named. The lock may have changed hands since.
3. The victim, the youngest in the cycle, had to find the cycle itself, and so to time out too.

The documents said that this took up to 10 s. The new test, in which both members of the cycle have 300 waiters ahead of them, measured 20.0 s.

## Options

These were weighed by argument. Only the last was built.

| Option | Against |
|---|---|
| Every waiter that holds a lock returns every 200 ms | A transaction over two rows holds one while it waits for the hot one, so the load of 132 would return. |
| The head of each queue looks for the others | The head changes with every grant, so the leader would need a timer for each queue. |
| The transaction that finds a cycle aborts itself, as in PostgreSQL | Two that look at the same time would both abort, and the oldest transaction would lose its guarantee of progress. |
| A waiter that holds a lock looks once, early, at current edges | It needs one more kind of call. |

## The decision

Only a transaction that holds a lock and begins to wait can close a cycle. A lock that changes hands cannot, since its new holder is not waiting.
So such a transaction returns after 200 ms, wherever it is in the queue. If it finds no cycle, it waits as long as before.

While it follows the chain, it asks the shard's leader whom each queued transaction is waiting for (`shard.wait`). If it finds a cycle and is not the youngest, it has that leader
interrupt the victim's wait, and looks again every 200 ms until the cycle is gone. The victim confirms the cycle before it gives up, so a stale interruption aborts nobody.

The cost is one more round trip for each wait of over 200 ms by a transaction that holds a lock. We did not run the benchmark of a hot row again.

## Measured

`TestTrapADeadlockThroughLongQueuesIsFoundBeforeTheWaitTimesOut` failed before the change: the victim waited 20.0 s. After it the whole test takes 1.7 to 1.9 s
under the race detector, 1.5 s of which are its own pauses ([deadlock.txt](../bench/results/deadlock.txt)).

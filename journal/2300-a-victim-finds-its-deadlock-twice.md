# A victim finds its deadlock twice before it aborts

Status: current. It corrects [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) for [1920](1920-a-waiter-keeps-its-place.md).
Subject: Transactions, isolation and locks.

## The problem

On a loaded machine, a bystander of `TestTrapADeadlockThroughLongQueuesIsFoundBeforeTheWaitTimesOut` got 40P01. It held no lock.

A search reads the waits one after another. It took its own wait for granted, which was safe while a searcher was in no queue. Since 1920 it keeps its place, and can be granted the lock in the middle of its search:

1. B waits for Y's row, and learns that Y waits for O. Y and O are in a real deadlock.
2. Y aborts. Its row goes to B, at the head of the queue.
3. B asks whom O waits for, and that is now B. B is the youngest of the three, and aborts.

So a real deadlock could cost further transactions. No answer was wrong.

Our first guess was another stale edge, which is real but needs a stall of over a second. B is granted a lock in its absence, H is told so, and B forfeits it to H, which is absent too.
The leader knew nothing of absent waiters, so B believed H's gateway, by which H still waited for B.

## Options

| | Against |
|---|---|
| One that has been told of no lock is never a victim | A bystander with an unrelated lock would still abort. And after a lost reply, a transaction has locks that it does not know of. |
| Gateways report the wanted key, and the victim has the leaders confirm each edge | Two messages change, and the edges are still read at different times |
| **The victim asks for its lock again, and must then find the same cycle** | One more call for the lock, and one more search, for each deadlock |

Table locks and advisory locks already believe only what two surveys have shown. The second request does not wait, so the victim is late by round trips only.
For the other stale edge, the search now asks the leader about a waiter between two calls too, and the leader says if it has been granted its lock.

## Measured

That test, with a sleep of 0 to 96 ms before each step of a search, 40 times:

| | Runs in which a bystander aborted | False cycles, all of three |
|---|---|---|
| Before | 26 | 36 |
| After | 0 | 53, none found twice |

Stopping the whole process now and then did not show it, in 12 runs: one goroutine has to be late, and not all.
`TestTrapALockThatIsGrantedDuringTheSearchClosesNoCycle` holds up the last step, and failed each time before.

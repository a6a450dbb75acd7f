# A gateway keeps its row locks until its connection fails

Status: current. A stall of the shard's leader can still cost a lock: see the end.

## How it showed

On a machine with a load of 200, `TestALockQueueForOneRowHoldsUpNoOther` saw waiters change a row that an open transaction had locked.
The waiters' node had logged that the holder's node was silent for 300 ms. The third node had not at that time, so there was probably no election.

## The cause

Waiters and leaders probe a holder's gateway, and a probe that failed for any reason broke the lock. Since [280](280-one-failure-detector.md) a probe fails after 300 ms of silence.
So one node's suspicion was enough, even if the holder's gateway was the shard's leader. The holder then got 40001, at any level.

## The fix

The transport says whether a call ended on a mere suspicion (`ErrSuspected`). Then the lock stays, the waiter asks again, and `NOWAIT` gets 55P03.
It is broken once the connection has failed: at once if that is closed, and after 1.2 s of silence. A restarted gateway answers that it does not know the transaction.
Prepares are still recovered after 300 ms, since readers wait for them. No message has changed, but a node of the last release still breaks a lock after 300 ms.

`TestAGatewayThatStallsKeepsItsLocks` failed three runs of three without the fix. `TestLockOfAGatewayThatStaysSilentIsBroken` checks the other side.

## What it cost

Measured with three processes, a holder on one follower and a waiter on the other.

| The holder's node | Result |
|---|---|
| is paused for 0.8 s | It commits (2 runs). |
| stays paused | The waiter has the row after 1.35 s (2 runs). Journal 280 measured 0.43 to 0.98 s for such a row. |
| is killed | The waiter has it after 0.07 s. |

Rows that the silent node's transactions have not locked are not affected.

## Left

If the node that stalls leads the row's shard, and both followers suspect it, they elect another, which has no locks and gives the row to a waiter. The holder gets 40001, as SQL.md says.
We saw that with a pause of 0.8 s. The new leader cannot know which rows were locked, so to prevent it, every failover would have to hold up all writes for the grace period, or locks would have to be replicated.
We did neither, and the first test above can still fail in that way on a starved machine.

# Kept locks cost no other transaction a deadlock

Status: current, but [journal 1290](1290-attempts-on-giving-way-and-deadlock-victims.md) narrows the mark.

An independent check tried to break the fix of [journal 1090](1090-small-writes-starved-a-large-statement.md), and the rule that a gateway keeps its row locks until its connection fails.

**How it showed.** A transaction that locked rows 1 and 2 in order got 40P01, against an autocommit `SELECT … ORDER BY id FOR UPDATE` at `REPEATABLE READ`. PostgreSQL has no deadlock there.

**The cause.** The statement had kept the lock of row 2, and its next snapshot chose row 1 too. So it locked out of order. It had also kept its ID, which made it the older one, and the other was aborted.

**The fix.** The ID of an autocommit statement above `READ COMMITTED` has a mark, and a deadlock aborts a marked transaction before any other. It releases everything and is run again, unseen by its client.

**The test** is `TestKeptLocksCostNoOtherTransactionADeadlock`.

**The cost.** Such a statement loses every deadlock with a transaction block, however old it is. The mark is a bit of the ID's counter that was never reached.
A node of an earlier release still goes by age, so during an upgrade its transaction may be the one to abort.

## What held

- **A failover between attempts.** We expected a statement that had lost its kept locks to fail at once in every later attempt. It waits and succeeds, since only a transaction block is told of lost locks.
- **An ID after a commit was tried.** By reading: the commit takes the transaction out of its block first, so nothing is left to hand on. Locks are handed on early only under `READ COMMITTED`, which keeps none.
- **Load.** Three nodes ran large and small updates at all three levels, a write skew, `NOWAIT` and `SKIP LOCKED`, with statement and lock timeouts, through a split and a change of a column's type.
  The sums matched 8,823 small and 184 large updates, no skew showed, and no lock was left.
- **A paused gateway** held up a writer of its rows for 1.5 and 1.6 s, and its commit then got 40001. By reading, every suspicion ends with an answer, a failed connection or a failed dial.
- **`TestASlowStatementIsNotRunAgainForMinutes`** fails without its fix, after 200 attempts.
- **The wait of a joining node for its live key** needs nothing of etcd that its registration did not.

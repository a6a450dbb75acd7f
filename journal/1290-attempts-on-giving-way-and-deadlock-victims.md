# Attempts on giving way, stopping, and deadlock victims

Status: current.

An independent check attacked the fixes of journals 1170, 1185, 1186 and 1255. Two of them had caused a new bug.

## A large statement lost every deadlock

**How it showed.** Eight clients each locked, or updated, two of 3,000 rows in a block, in descending order. An autocommit `UPDATE` of all rows at `REPEATABLE READ` failed four times of six, after 10 s, mostly with 40P01.
Without the mark of journal 1186 it succeeded 29 times of 29, in under 3 s.

**The cause.** Every attempt had the mark, and so lost to any block, though it had kept no lock and the deadlock was the clients' own.

**The fix.** Only an attempt that follows a serialization failure has the mark, and locks are kept only from one marked attempt to the next. So a first attempt, and one after a deadlock, go by age again.
The test is `TestAStatementThatKeepsNoLocksWinsADeadlockByAge`.

Against blocks that only lock, where PostgreSQL has no serialization failure, the statement now succeeded 19 times of 19.

**What remains.** Against blocks that update in the opposite order it still failed two times of three. It needs kept locks to get through, and with them it yields.
PostgreSQL gives 40001 at the first such update. To let the statement win would bring back the deadlocks of journal 1186, for clients that did nothing wrong. Since [1360](1360-deadlocks-used-up-the-retries.md) its error is 40001 too.

**The cost.** After a deadlock it takes two serialization failures, not one, before a statement keeps its locks.

## A cancel was lost while a request gave way

**How it showed.** By reading, and then in a test: a prepared `INSERT` was cancelled before its Bind had been handled, and committed.

**The cause.** A cancel ends the context of one message, and a Bind does not look at it. That gap was microseconds long, until a request came to wait there for a late call to etcd: 1.5 s in the run below.

**The fix.** A message of the extended protocol fails if its context has already ended (`TestACancelBeforeTheBindStopsTheStatement`).

## What held

- **No etcd, on one core with 750 busy clients.** The longest login took 1.6 s, a query of a session with an advisory lock 1.5 s, and a cancel request 10 ms. The node stopped in 3.7 s.
- **Clean stops of three nodes:** all at once, two and then the last, with a peer just killed or paused, and with etcd cut off everywhere. None took over 3.5 s, and each exit status was 0.
- **The simulation** gave the same traces twice for seeds 129001 and 129002.
- **By reading,** the count of late calls falls once for each rise, every process has a controller, and only the first message after a Sync gives way.

`statement_timeout` does not count the time for which a request gives way. The fix of journal 1255 was only read.

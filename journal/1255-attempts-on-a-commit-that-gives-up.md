# Attempts on a commit that gives up

Status: current.

An independent check attacked [the three seconds after which a cancelled commit gives up](1052-one-timeout-for-a-statement.md).

## A migration committed under the next holder of its lock

**How it showed.** A block took an advisory lock, ran DDL and inserted a row. Its prepare was held up at the shard, and its `COMMIT` was cancelled and gave 40003.
Another session then got the lock, and found no such row. The prepare went on, and the row appeared while that session had the lock.

**The cause.** After a commit of unknown outcome a session keeps its advisory locks until the shards would refuse the commit. A block with DDL commits by another path, which left that wait out.
The job's objection at the gate stops the late prepare only if it comes first.

**The fix.** That path waits too, if it gives 40003 and the rows are not known to have committed (`TestACancelledCommitOfDDLKeepsItsAdvisoryLockUntilItCannotLand`).

**The cost.** In that case the answer comes up to a lease period later, as it does without DDL.

## What held

With a prepare held at `shard.before-prepare` until after the 40003, and then let go, plain inserts commit late and whole. They were refused if meanwhile another session
had taken their `FOR UPDATE` mutex (also if it had left again), updated their row, deleted their parent, made a write skew with them, built an index, or added a check or a filled column.
A late delete of a parent was refused after a child had been inserted. A block with DDL left neither its table nor its rows.

Twenty-two clients committed under random timeouts and delayed messages: transfers, pushed updates, mutexes, advisory locks, `SERIALIZABLE`, foreign keys and blocks with DDL, beside index builds.
A build with no grace gave over a thousand unknown outcomes. The ordinary one gave 78, while two nodes of three were paused or had hung disks.
No commit with a definite error took effect, none was partial, no index lacked a row, and no key stayed blocked.

These also held for 40 s, while a node was killed three times: `nextval` on all nodes, `COPY` with a bad line or a duplicate near its end, `ON CONFLICT` with three unique indexes,
a row lock kept across `ROLLBACK TO` with a cursor, `REFRESH` beside writers and readers, and `ADD VALUE` under prepared statements.
A long statement drew no value twice while its sequence was restarted, altered, set or dropped.

With a disconnect for the timeout, the mutex, the index and the advisory lock held too, and a block with DDL committed whole. `CYCLE` on three nodes gave no value twice in the first 480 of 500.

Not tried: sequences across a restore.

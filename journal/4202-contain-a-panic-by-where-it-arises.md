# Contain a panic by where it arises

Status: current.
Subject: Overload and memory.

**The problem.** An independent check read a divided feed after a rewrite, and ended every node that it asked. Replication is no protection against a bug that an input triggers: the consumer reconnects to the next node, and the next owner takes a job over.

**What was contained.** Three places recovered, each in its own way: a statement's goroutine, a connection's, and the evaluation of an expression ([216](216-meter-every-expression.md)). That left out each goroutine that they start, all of a job, every handler of a call, and all of a pushdown but its expression.
They also recovered too much. A call to the node's own shard runs on the caller's goroutine, so a statement swallowed a broken invariant of that shard, which then went on serving. The same call from another node stopped this one.

**The line.** A panic is contained if the state that it has left half done ends with the work. Package `contain` finds the innermost function on the panic's stack that is ours and no mere library, and looks it up in one list. What is not listed stops the node.

| It arises in | Then | Why |
|---|---|---|
| `sql`, `table`, `jobs`, definitions in the catalog, a transaction's own state | Its work fails | The state is private or immutable. A job changes shared state only by whole transactions of etcd, and by commands that a shard checks. |
| Shards, Raft, the store, the network, time, leases, etcd | The node stops | Others rely on that state, and a failover is cheap. |
| Table and advisory locks, notifications, sequences' counters, a commit under way | The node stops | They lie among private code, but would leave a lock, a value or an outcome wrong for others. |
| `base`, `value`, `resource`, sorting, and other people's code | Its caller decides | |

| Option | Why not |
|---|---|
| Recover everywhere | A shard would serve on after a broken invariant. |
| Let `invariant.Violated` stop the node, and contain the rest | A nil pointer in a shard is as bad as its broken invariant. And about half of the assertions are about one statement or job. |
| Mark each entry into shared code with a deferred call | There are hundreds, on the hottest paths, and one that is forgotten is silently unsafe. The stack costs nothing until a panic. |

A fatal panic is raised again on a new goroutine, since Go's HTTP server would otherwise recover one from the console. A pushdown catches its own, so that none unwinds through a shard.

**Jobs.** A panic in a step, or in a goroutine beside it, fails the job as a cancellation does. On another node it is a permanent error of the task. The publisher makes one version for many jobs, and cannot tell whose panic it has met, so it has them come again one by one.
A job that is past cancelling must not be rolled back, since its gate may be closed or its definitions half installed. It tries again every two seconds, and so does a rollback that panics. Other jobs go on.

**What this does not cover.** Go cannot recover from a lack of memory, an overflow of the stack or a race on a map. The line is drawn by package and type, so a cache within `sql` counts as private: a panic under its mutex, if that is not released by a deferred call, would hang its users.

**A contained panic must not hide from the tests.** Test clusters and torture look for its line in the logs. The simulation reads no logs, so its build contains nothing.

**The tests** give fault points a new action, which panics: `TestAPanicAtAnyStepOfAStatementFailsOnlyThat`, `TestAPanicAtAnyStepOfAJobRollsItBack`, `TestAPanicEndsOnlyItsStream` and `TestAPanicInSharedStateStopsTheProcessWhoeverRecovers`.

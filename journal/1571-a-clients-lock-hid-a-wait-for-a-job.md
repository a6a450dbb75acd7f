# A client's advisory lock hid a wait for a job

Status: current.

**How it showed.** A client held an exclusive advisory lock on 2610 and the ID of a primary index. The deadlock of [1450](1450-a-deadlock-through-a-job.md) was then not found on that table.
The holder of such a lock also counted as waiting for the table's job, which could give a false 40P01.

**The cause.** The lock by which a session says that it waits for a job had a key that any client could ask for.

**The fix.** It has a queue of its own in etcd, whose name spells the flag for a pair as `1` and not as `true`. Older nodes parse both alike, so they still see it, and take it for what it was.

**The test.** `TestAClientsLockIsNotTakenForAWaitForAJob`.

**The cost.** An upgraded node cannot tell an older node's lock from a client's, and ignores it. So during an upgrade from `4942465` it does not find a deadlock in which a session on an older node waits for the job.
That node's restart ends the wait, as does a cancel or a timeout.

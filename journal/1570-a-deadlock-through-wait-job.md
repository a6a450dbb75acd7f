# A deadlock through `wait_job` was never found

Status: current.

**How it showed.** A block locked a row, and called `ledgerline.wait_job` for a job that had to give that row a volatile default. Both waited for good. [1450](1450-a-deadlock-through-a-job.md) left this open.

**The cause.** The function did not say for which job it waited. And only a session that waited for an advisory lock searched for such cycles, while this one has none.

**The fix.** Once the job is setting defaults, a caller that has advisory locks or may hold rows takes the shared lock of 1450. If it may hold rows, it also searches.
The revision of that lock is when it asked, so of several in a cycle that could give up, still only the last does. The job goes on. No message or stored format is new.

**The tests.** `TestADeadlockThroughWaitJobIsFound` and `TestALongerDeadlockThroughWaitJobCostsOneStatement`.

**The cost.** Only for such a caller: it reads the job twice a second until that sets defaults, and from then on its node asks every shard for its locks as often.
While it has the lock it is like any holder of one, so its connection ends if its node cannot renew the lease. If it cannot have the lock, as at the limit on their number, the call fails.
During an upgrade, a session on an older node that waits for an advisory lock can get 40P01 as well as the caller.

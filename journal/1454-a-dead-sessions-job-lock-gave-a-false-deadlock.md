# A dead session's job lock gave a false deadlock

Status: current.

**How it showed.** While it attacked [1450](1450-a-deadlock-through-a-job.md), an independent check killed and restarted a node whose session waited for a job. A new session there got the same PID, and took an advisory lock.
After 15 s the holder of the row that the job waited for asked for that lock, and got 40P01.

**The cause.** The records of an ended lease stay until they block someone, or a node begins a new lease. The job lock blocks nobody, so the search took the new session for the one that waited for the job.

**The fix.** A survey that finds a wait through a job then deletes the leases that have ended. A wait counts only if the next survey shows it too.

**The test.** `TestADeadSessionsJobLockClosesNoCycle`.

**The cost.** Two more reads of etcd in such a survey. Until its lease has ended, a dead session still counts as waiting, as it does in any cycle of advisory locks.

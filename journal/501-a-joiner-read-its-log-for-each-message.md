# A member that joined etcd read its whole log for each message

Status: current.

**How it showed.** In CI on a busy machine, `TestAJoinerThatReplaysTheLogIsNotDamaged` failed: after 30 s the learner had applied 10 entries of 19.

**Cause.** Until a newcomer has replayed the log, it asks for each message whether a snapshot has made it a voter. To find the last snapshot it decoded
its whole log, for each heartbeat and each request for its status too. The leader has only four requests under way, and these took them up.
The more the member had received, the slower it became. A real log is far longer than the test's 3 MB.

**Fix.** etcd's commit index is at least that of any snapshot. While it is below the index in question, the log is not read.

**Test.** That test, with 16 processes on four cores. Before, 4 runs of 44 had not caught up after 15 s. After, the slowest of 64 took 13 s with its set-up.
No test fails every time without the fix.

**Cost.** None.

# Why a transaction that has lost a lock can fail without a rival

Status: current. The bug is open (`TestKnownBugFailoversFailATransactionThatHasNoRival`).

**The attempt.** We let a leader vouch for a lock from any earlier term, and left the rest to the commit's check of the row's version. The known bug then showed in none of three runs.
But in all three runs of a new test, two transactions held one row and both committed. So that was not kept. The test stays: `TestALockThatARivalHadBetweenTwoFailoversIsLost`.

**No rule for the last leader can do it.** Take two runs. In both, T locks a row under leader A, A fails, B leads and fails, and T commits under C.
In the second run, U also locks that row under B, and commits without a write. That commit logs nothing, and its gateway may then fail as well.
The logs, the stored rows and all that T's gateway has seen are the same in both runs. So C must give T the same answer in both, and in the second it has to refuse.

**What could do it.** Either T's lock or U's commit must be replicated before its client is answered. The first costs each lock a round of Raft.
The second makes a write of every commit that has only locked a row, and needs a stored record for each such row. It also needs a new format version, since a leader of the last release logs none, and its successor would take that silence for no rival.

**What would only make it rarer.** These were weighed by argument.

- A leader could log that it has granted no lock at all. That would pass the test, and help no shard that is in use.
- A gateway could take its locks again after each election. Two elections in quick succession, or 8,192 other grants, would still fail it.
- A leader could log the locks of idle transactions with its lease. A lock that is newer than the last renewal would still be lost.

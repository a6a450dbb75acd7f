# A snapshot had an update that was still waiting

Status: current.
Subject: Time (bug).

**Found by** an independent check. A block held a row `FOR UPDATE`, a lone `UPDATE` waited, and the block rolled back. A snapshot from during the wait then had the update, but not a commit that was acknowledged before the rollback (P2b).

**The cause.** A pushed update has its timestamp before it queues, and a rollback left no trace on the shard.

**The fix and the test** are those of [6300](6300-a-commit-follows-what-it-waited-for.md).

# A stolen scan looked like a new start

Status: current.
Subject: Fault tests and the checker (bug).

**Found by** CI. `TestMachineLostDuringBuild/killed_while_scanning` said that the build had started over: the survivors had done one scan, and then did six, of six shards.

**The cause** was in the test. The job's profile showed one task moved, and no second pass. A dispatcher steals a task that it last heard to be queued ([252](252-steal-queued-tasks-and-verify-at-once.md)).
The test releases all held scans at once, so that task can have begun, and then ends on both nodes. With one scan kept, the count had no room for that. This is read from the profile, and was not reproduced.

**The fix.** The test counts the shards that were scanned after the loss, and fails if those are all of them.
We first also asked that kept and later scans cover the table. That is wrong: a victim that is lost after the shuffle has delivered its own.

An independent check found it as strict about a new start. It could still fail if the only kept scan were repeated as a straggler's.

To switch stealing off would have changed the workload, and to allow one more scan would have hidden a real new start.

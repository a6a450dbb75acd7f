# The simulation lost a node for good while etcd had three voters

Status: current. Open.
Subject: Bugs that independent checks found.

**How it showed.** Seed 1799536600349 failed on the code of [3550](3550-a-commit-ends-by-its-nodes-clock-too.md), as one of about 400 fresh seeds. The cluster never served again. No answer was wrong.

**The cause.** Earlier faults had shrunk etcd from five voters to three. At 94.2 s they were nodes 1, 2 and 6. At 94.6 s the simulated operator destroyed node 6.
Node 1, etcd's leader, was then cut off for four seconds, and node 6 had not been replaced when node 2 crashed at 100.6 s. A voter of three that has crashed waits for both others,
or for `--trust-disk`. That is the documented protection against old disks ([3212](3212-healthy-with-a-removed-voter.md)).

The operator means to destroy a node only while there are five voters (`canSpare`), and counts them by the column `etcd` of `ledgerline.nodes`.
But that column is also true for a former voter that is still in the time quorum, and the logs show the quorum on nodes 1 to 5 until at least 98 s. So it must have counted six.
We inferred that from the logs: the history does not keep the view's answer. A real operator could misread the column in the same way.

**Not fixed.** The wait itself cannot go. The column could name only etcd's voters, but it is how an operator sees that the cluster still depends on a former one.
Or `canSpare` could count the true voters, which changes the workload and so needs an independent check. There was no time to test either.
The seed is not in `seeds.txt`, since no fix exists for it to guard.

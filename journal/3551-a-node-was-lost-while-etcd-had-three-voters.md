# The simulation lost a node for good while etcd had three voters

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

**How it showed.** Seed 1799536600349 failed on the code of [3550](3550-a-commit-ends-by-its-nodes-clock-too.md), as one of about 400 fresh seeds. The cluster never served again. No answer was wrong.

**The cause.** Earlier faults had shrunk etcd from five voters to three. At 94.2 s they were nodes 1, 2 and 6. At 94.6 s the simulated operator destroyed node 6.
Node 1, etcd's leader, was then cut off for four seconds, and node 6 had not been replaced when node 2 crashed at 100.6 s. A voter of three that has crashed waits for both others,
or for `--trust-disk`. That is the documented protection against old disks ([3212](3212-healthy-with-a-removed-voter.md)).

The operator destroys a node only while the column `etcd` of `ledgerline.nodes` shows five voters (`canSpare`). Since [3205](3205-a-former-voter-was-still-needed.md), that column was also true of a former voter in the time quorum,
although the manual says that it marks etcd's voting members. The history does not keep the view's answer, but the logs bound it. The operator asks at most 15 s before it acts. From 70.7 s on, etcd had at most four voters.
The time quorum stayed on nodes 1 to 5 until after 97.9 s, so every node showed at least five. A real operator would have been misled alike.
So was `status`, which judged the loss of a zone by a set that was neither quorum, and could call a removed node a member of etcd after it had left.

**The fix.** The column leaves out former voters whenever etcd is smaller than the time quorum. The state `drained` still waits for the time quorum, and `node drain` and `node remove` now wait for that state too.
The simulated operator is unchanged.

**A first fix that we undid.** The column named etcd's voters alone. That brought 3205 back: nine nodes lost a zone just as the column showed the members spread, and stopped in one run of three.

We rejected two other ways. To count the true voters only in `canSpare` would leave the column wrong for people. To show only nodes that are in both quorums would hide a new voter, which would then look safe to destroy.

**The cost.** The column still answers two questions, how many members there are and where. While the time quorum lags behind two replacements, three members show as five. `status` judges etcd by that column too.

**The test.** `TestAnEtcdThatHasShrunkIsShownSoBeforeTheTimeQuorumFollows` holds the time quorum back. Without the fix the view shows five voters of three.
The seed is not in `seeds.txt`, since it repeats only with the binary that found it.

**What is left.** A reading of the code shows that `canSpare` is asked before the node is reserved, which may take 15 s, and that the answering node's list of voters can lag. Either could let the operator destroy one of three. No seed has shown that.

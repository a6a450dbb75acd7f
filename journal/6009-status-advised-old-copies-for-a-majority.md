# `status` advised old copies for two nodes of three

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

An independent check followed `status` with two nodes of three down. It said of each that an old copy of its disk would do, and the cluster came back healthy without 1,000 confirmed rows.
One sentence served for every silent node, whatever else was down.

To offer an old copy only while one node is down would not be safe either: another may fail before the operator acts. So the advice is always the node's own disk, and it says when anything else is safe, and what it can lose.
The test is `TestAdviceForNodesThatAreDownSaysWhatAnOldCopyCanLose`.

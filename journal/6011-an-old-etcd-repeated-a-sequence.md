# An old copy of the operator's etcd repeated a sequence's values

Status: superseded by [6800](6800-the-time-quorum-notarizes-etcd.md), whose mark covers every write.
Subject: The control plane: etcd and the elected roles (bug).

An independent check put a shared etcd back to a snapshot, with every node on its own disk. No DDL had followed the snapshot, and another application had raised the revision. `nextval` gave 33 after 50,001, and an upsert overwrote a confirmed row (Q1).
Only the catalog and the shard map were landmarks ([2433](2433-nodes-served-an-old-snapshot-of-etcd.md)).

A counter cannot be a landmark, since it is deleted with its sequence. So every write of a counter also writes one shared key, and the node has that on its disk before it hands a value out.
The cost, only with `--etcd`, is one synced file for each block of values.

The test is `TestAnEtcdThatWouldRepeatASequenceIsRefused`.

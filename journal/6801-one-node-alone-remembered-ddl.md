# One node alone remembered confirmed DDL

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

An independent check cut two nodes of three from the operator's etcd. The third confirmed a `REVOKE`, or a `CREATE TABLE` with 100 rows, and stopped. etcd was then put back to a copy.
The two served it from sound disks: the revoked user read a later row, and the table gave 42P01 (X6, P5a).

A node learned landmarks only from etcd itself, and from each peer once. DDL waited for no copy outside etcd. [6800](6800-the-time-quorum-notarizes-etcd.md) is the fix.
The test is `TestMostOfTheTimeQuorumRemembersWhatOneNodeHasConfirmed`.

# Real disks count as old after a start on copies

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

An independent check started a shard's three nodes on old copies, and the shard rightly stayed down. It stayed down with two or three of the real disks back, too (O15, O3). `--trust-disk` returned every row, but announced a loss. `32c6bd69` does the same. The bug is open.

Every start advances the node's disk epoch in etcd. So the real disks now count as old, and replicas that know of a loss do not count toward each other's recovery quorum. One real disk alone ends the outage if the copies were too recent to count as old themselves.

| Attempt | Result |
|---|---|
| Let such replicas count once all voters have answered | It loses writes: in `TestTwoEmptyDisksFormNoRecoveryQuorum` the shard went on with another history. To demand a log that reaches the receipts would not mend that, since the node with the last receipt may be down. |
| Forgive a disk that is just one start behind | The five tests of old disks that we ran pass. But it also forgives a copy from before an ordinary restart, after which the node has acknowledged writes for up to 5 s. And a start on copies that writes to its log, or stops cleanly, advances the epoch again. Dropped. |
| Do not advance the epoch on an old disk | Not built. Peers tell a node's processes apart by it, and the node's other shards catch up and acknowledge writes, so for them the real disk is old indeed. |

A sound fix needs a record in etcd for each replica, which says that it has neither voted nor acknowledged anything since a given epoch. The replica must delete that before it first does either, also if it is already running and only refuses candidates. That changes the recovery protocol and its model, and there was no time to check it. A mistake there loses writes, where this bug costs a `REINDEX`.

Test: `TestKnownBugRealDisksCountAsOldAfterAStartOnCopies`.

# Status did not name lost writes

Status: current.
Subject: Security and operations (bug).

An independent check put all replicas of a shard back on old disks. The shard rightly stayed down, but `status` said only that it had no leader. The cause and the way out were in the logs alone.

Each node now reports the shards of which it lacks acknowledged writes. `status` advises `--trust-disk` only if every replica of a shard says so. While one is silent it may have the writes, and that advice would lose them.

Test: `TestStatusNamesAShardThatLacksAcknowledgedWrites`.

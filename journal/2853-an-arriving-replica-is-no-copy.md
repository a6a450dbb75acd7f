# An arriving replica is no copy

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

**Found by** an independent check. A lone node was growing into a cluster, and restarted with a corrupt store. It set the only copy aside, and its shard waited for ever.

**Cause.** It counted every node that was assigned the shard. So did the code that sets a corrupt log aside.

**Fix.** Both ask `Map.HasOnlyCopy`, which passes over the replicas that are still arriving. The node exits and keeps its files.

**Cost.** It also exits if the copy has just arrived, and it has yet to learn that.

Test: `TestTheOnlyCopyIsKeptWhileASecondArrives`.

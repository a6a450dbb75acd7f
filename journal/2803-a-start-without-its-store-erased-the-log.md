# A start without its store erased the log

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

An independent check started three nodes after a power cut, before the volumes at `store/` were mounted. Each saw an empty store, and reset its Raft log to match. The logs had the only copies of what the stores had not flushed, so the rows were gone when the volumes came back.

A node makes its store before its log, and sets the log aside before the store. So no crash leaves a log beside an empty store, and the start can treat that as a sign.
If the peers can fill the store, it sets the log aside and goes on. Otherwise it exits with its files untouched, and names the two ways out.

Always to set the log aside was the first idea. But nothing takes it back from `damaged/`, so a late mount would need an operator, where an exit needs only the supervisor's next start.

The first fix asked that the peers vote. A second check showed that after a power cut they cannot, before this node has started, so one lost store stopped the whole cluster. It is enough that they run on stores of their own.

The cost: a node whose store alone is gone for good needs `raft/` moved by hand, for as long as a peer is down.

Test: `TestAStartWithoutItsStoreLeavesTheLogAlone`.

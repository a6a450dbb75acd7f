# A node starts again when another process has started under its name

Status: current.

**How it showed.** A machine was replaced, and the old one later ran for five seconds with its old disk. From then on the peers ignored the new machine, though it was ready, and the loss of one other node stopped every shard.

**The cause.** A peer drops Raft messages from a process whose disk epoch at its start is lower than one that it has seen. The old machine had taken a higher one from etcd.

**The fix.** Every 5 s a node compares its epoch with the one in etcd. If that is higher and its peers' messages still reach it, it starts again, and recovers as from an old disk.
A process that nothing reaches stops reporting, so the two cannot take turns. A start skips one number, so that the two never report the same.

Raising the epoch of the running process would have been quicker. But a machine that was paused, replaced and woken could then have its old acknowledgements counted for its successor.

**The test.** `TestANodeStartsAgainOnceATwinHasStarted`.

**The cost.** One read of etcd for each node every 5 s, and a restart of the node in this case.

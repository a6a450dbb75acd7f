# A stopping node waits for a successor

Status: current.

**How it showed.** With twelve nodes on one core, a node left while it led two shards, and their row locks were lost ([journal 1091](1091-row-locks-and-growth-in-the-checker.md)).

**The cause.** `Resign` gave up after 0.7 s if no peer said that it could lead. It took that to mean that all were stopping, but a starved peer says the same.

**The fix.** A node that is stopping now says so in its answers to heartbeats. A leader goes on trying while the other voters that are up, not stopping and not full make a majority, until 10 s after the signal.
For the last 3 s it takes any of them that answers, able or not. An election would choose among the same nodes, and lose the locks.

**The tests.** `TestAStoppingNodeKeepsLocksThoughNoPeerCanLead` has the peers unable for 2 s, and for good. Both cases fail without the fix. `TestNodesThatAllStopDoNotWaitForEachOther` guards the other side.

**The first case.** Seed 111031 passed with its twelve nodes on three cores that other work shared, as such runs had before. On one shared core we tried twice, and have no verdict.
In the first run the nodes kept losing their leases, and the restarts ended after two. The second ran out of time.

**The cost.** A stop takes over 7 s if no peer can lead. The limit of 14 s stands. A peer that has just exited counts as up for 2 s at most: three nodes that were stopped together on a busy machine took 1.7 s.
The flag is a bit of Raft's messages that earlier releases ignore, so no byte moves. Such a release never says that it is stopping, and is waited for until it has gone.

**Still open.** A node that gets no core for over 1.2 s loses its connections, and with them its transactions' locks. After longer it loses its lease. That happens with or without a restart.
Its peers cannot tell it from a dead one, and a longer wait would hold everyone up for as long after a real failure. `TestKnownBugAStarvedNodeFailsATransactionInARollingRestart` shows it.

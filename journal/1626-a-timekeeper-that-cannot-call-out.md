# A timekeeper that cannot call a node takes its time away

Status: current.

**How it showed.** An independent check tried to break [1534](1534-a-node-that-probes-but-cannot-be-asked.md). It kept the timekeeper from connecting to a node that others could call, and asked the timekeeper to vouch.
That node lost the time after 6 s. Without 1534 it keeps it. The test is `TestKnownBugATimekeeperThatCannotCallANodeTakesItsTimeAway`, which has real clocks but no shards.

**The cause.** The timekeeper cannot tell whose fault an unanswered call is, and blames the other node.
By reading, this is what follows in a cluster. A timekeeper that cannot call two nodes of one shard has too few witnesses, so its own statements make it vouch. The two lose the time, and their shard stops.
All other nodes then lack witnesses too, and keep the timekeeper vouching. Before 1534 only the timekeeper's clients failed. No answer is wrong.

**It is open,** and no fix was tried. If only other nodes' requests counted, 1534 would return for clients that use only the timekeeper. A timekeeper that resigned would hand the case of 1534 to its successor, with a new pause.
1534 stays, since its bug stopped every shard, and this one stops only those with a majority that the timekeeper cannot call.

**What held.** While all nodes kept asking for a vouch, we restarted a follower, the timekeeper, two nodes and all three. Each time all had the time again in 0.1 s.
A node answers the timekeeper's question before it has the time, and serves its peers before it probes, so a start cannot deadlock.

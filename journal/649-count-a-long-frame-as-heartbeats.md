# The bytes of a long frame count as heartbeats

Status: current.

**How it showed.** On links of 100 Mbit/s, with no fault, a commit of 40 MB never ended. The shard changed its leader every few seconds.

**The cause.** A shard's part of a commit is one Raft message, and heartbeats wait behind it. The failure detector sees the bytes arrive, but Raft's own timers did not:
the followers campaigned, the leader stepped down for want of answers, and the commit was aborted and sent again.

**The fix.** The transport says from which peers bytes arrived during a whole tick without ending a frame. A follower takes that from its leader as a heartbeat, and answers it. A leader takes it from a follower as an answer.
Neither carries a commit index, and no lease rests on heartbeats. Any bytes at all would not do: a node that no longer leads a shard could then keep its followers from electing another.

**The test.** `TestALargeEntryOnASlowNetworkIsCommitted`.

**The cost.** None that we know of. Other requests between those nodes still wait for the frame.

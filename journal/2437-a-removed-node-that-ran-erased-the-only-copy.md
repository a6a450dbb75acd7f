# A removed node that ran erased the only copy of a write

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

An independent check had one replica miss a write, wiped the second, and removed the third while it was down. The third came back before the second started. The second ignored its longer log, and could elect the first. The write was lost, and its only holder erased it.

A recovery left out a removed node whether or not it answered. Now it does so only after asking it in vain for 30 ticks. Until then the node is a voter like any other, and no loss is announced. An answer that tells of a lost disk does not count, so an empty directory at a removed address holds nothing up.

Counting only a response that has already come would not do: the other peer's may come first, and a minimum log position never rises. Our first version measured the silence by the clock. But a replica that has a leader does not ask, so it would have given the node up at that leader's loss.

`TestTrapARemovedNodeThatAnswersKeepsItsWrites` shows it.

A replica that restarts after a crash now waits up to 3 s for a removed node that its shard's voter record still names.

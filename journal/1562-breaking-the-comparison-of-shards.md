# Breaking the comparison of shards

Status: current. [2003](2003-failure-at-peak.md) fixes the first bug, and [2122](2122-known-bugs-by-kind.md) the second.

An independent check tried to break the fix of [1560](1560-compare-shards-after-a-start.md). It found no false alarm, and two lesser bugs, which stay open. Neither gives a wrong answer.

**A restart stalls sound shards while another is down.** On eight nodes, with two paused, a clean restart of a third held up writes to its sound shards for 2.8 s. Under `4942465` it was 0.2 s at most. No request failed.
Each of the two rounds waits up to twice a second for shards that have no leader, and for each further 128 of them. Meanwhile the node says that it is able to lead, and gets its leaderships back (`TestKnownBugARestartStallsSoundShardsWhileAnotherIsDown`).

We rejected the plain fix, by reading: that a replica which is held is not able to lead. A leader that is broken, or lacks an SST set, hands over only to one that is able, and a hold ends only once its shard has a leader.
After a power cut they could wait for each other for good. It takes a second flag between replicas, which only the return of a leadership obeys.

**A loss is announced again.** The partners remember the commit, and nothing says that its loss is known. So a node that starts before the cluster has forgotten the outcome makes a rebuilt index suspect again
(`TestKnownBugAStartSoonAfterALossAnnouncesItAgain`). That follows only a real loss. A fix needs a stored time of the last announcement.

**What held.**

- Five nodes with `--retention 2s`, under commits across shards, went from the binary of `4942465` to the new one and back, in part and in full. Then came kills of one and of all, and a `TRUNCATE`. No node announced a loss, and no request failed on a node that was up.
- Torture passed with splits, dependent commits, kills of all, and old and empty disks, and with moves, rolling restarts and foreign keys. With a planted false alarm it fails.
- With the comparison blinded, both tests of a loss fail.

**Not reached.** Backup and restore, which use only SQL and scans, hundreds of shards, and a planted alarm in the simulation, which has torture's checks.

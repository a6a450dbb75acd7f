# Recovery from an old disk had four bugs after a replica move

Status: superseded by [163](163-follow-member-changes-through-tombstones.md), and then by [200](200-record-voters-before-changing-them.md).

The rules for a replica that may have forgotten ([12](012-ask-peers-after-a-restart.md)) were made when members hardly ever changed.
Now a balancer changes them. A reviewer who wrote neither read one against the other, and found four faults. Two lose
acknowledged writes. Each has a test in `replica/recovery_test.go`, which failed before the fix.

In all of them a shard moves from nodes 1, 2, 3 to 1, 2, 4.

## The members were those of the last flush

**Symptom.** Nodes 1 and 4 acknowledge writes that 2 misses. All crash, 1 comes back with a copy of its disk from a moment earlier, and 4 is slow
to start. Nodes 1 and 2 elect a leader, and the writes are gone. Or else 3 is gone, all crash, 4 loses its disk, and the shard waits for 3 until an operator removes it.

**Cause.** A recovery response named the members as the store had applied them. The store has no log of its own, so a crash takes it back to its last
flush, which may be long before the move. The log is replayed only after the recovery requests have been answered. So 1 and 2 asked 3, and not 4.

**Fix.** At the start a replica reads the committed changes of membership from its log, and reports those members. The log knows each entry's kind,
so nothing else is read. The other way was a flush at every change. That costs each move several flushes, and only narrows the window.

## An erased replica counted toward the recovery quorum

**Symptom.** Node 2 is cut off during the whole move. Node 1 comes back with a disk from before it, which passes for current. Node 4 is down. The writes since are lost.

**Cause.** Neither knows of the move, so 1 asks 2 and 3. Node 3 has erased its replica, and says that it has lost its data. A recovering replica accepts that
from one peer, unless it knows that it has lost data too. That was sound while only a lost disk made a replica lose its data. Now every move does.

**Fix.** If a voter has nothing, and the shard map does not want it, the members are out of date. The replica then waits for every node in the map too.

## A learner's log set the minimum log position

**Symptom.** The voters crash while node 4 is a learner. The shard never elects again, and removing nodes is the only way on.

**Cause.** A leader sends an entry before its own disk has it. So the learner can be left with an entry that no voter has. Its recovery response made that entry
the minimum log position for a vote. No voter could reach it, and a learner cannot stand for election. A cluster of one that was growing had only to lose its one
node at that moment, since [127](127-replace-etcd-members.md) made a lone voter respect its minimum log position.

**Fix.** Of a node that is not a voter, only what it knows to be committed counts.

## Why earlier tests missed them

The directed tests of old disks never changed the members first. The random ones do both, but these need three or four things at once.
Our first test of the wait for node 3 passed without the fix: node 4 needs only two of the three old voters, so it started, replayed its log and told the others.

After the fixes, `torture --moves --nodes 5 --faults kill,kill-all,old-disk,empty-disk` passed seeds 1, 3 and 4, of 120 s each. We did not run them before.

## What was left

A replica that was erased, and that the map wanted again, still counted toward the recovery quorum, as a node with a lost disk does. That led to a rule, and to
three more faults: see [163](163-follow-member-changes-through-tombstones.md). It replaces the second fix above.

# An independent check of the fixes for etcd and for damaged disks

Status: current. It found [770](770-a-load-gives-up-on-a-full-disk.md) and [771](771-trust-disk-keeps-the-log-before-a-bad-end.md).

Each run below used real processes. All but the second lost unsynced writes at each kill, and had inserts, index builds and splits going on. After every fault all nodes had to become ready, with every acknowledged row.

| Fixes | What we tried | Result |
|---|---|---|
| 640, 641, 643 | One node: 30 kills, stops and starts with `--trust-disk`, some killed again while starting | No sound store or log was refused. |
| 611, 612, 614 | 29 clusters that were founded with two nodes or grew to two, with either or both killed meanwhile, and the second sometimes emptied | All became ready. Two runs like these took 32 s, which fits the leader's wait of 30 s before it tries a failed learner again. |
| 612, 644, 648, 650 | Two nodes: 24 kills, stops, old and empty disks | Held. No node took itself for superseded, and no receipt held a shard down. |
| 610, 611, 640-642 | Two and three nodes, 53 faults: one node loses etcd's directory or log, its manifest's marker or last byte, or its last segment, or has an old or empty disk, often while the others restart | Held. |
| 649 | By reading: an assumed heartbeat has no commit index, and a read lease rests only on a committed renewal | Nothing found. |
| 647 | By reading: an overdue proposer gets the same answer as when its leader is deposed | Nothing found. |

613, 615, 645 and 646 were only read.

**Tests that rest on timing.** `TestEtcdGrowsWithTheCluster`, `TestTrapALoneFounderHearsFromMembersThatWaitToStart` and `TestTrapALoneFounderThatIsNoLongerAnEtcdMemberIsCalled` need a call to reach a founder within 400 ms.
None failed under the race detector on overloaded cores, but a stall of the calling nodes for that long would fail them.

**Still open.** `TestKnownBugALoneNodeServesAnOldCopyOfItsDirectory` and `TestKnownBugAFounderWithoutJoinServesAloneWhileItsPeersAreDown` now show the two cases that 614 leaves.

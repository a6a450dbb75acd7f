# A round has no bound on its witnesses

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md).

**How it showed.** A round ended with seven witnesses. So eight machines that were frozen together confirmed each other's time, in a cluster of ten or more ([journal 1531](1531-witnesses-from-every-shard.md)).

**The fix.** The bound is gone: a round needs a majority of the hosts and of every shard, in a cluster of any size. The test is `TestEightMachinesThatWereFrozenTogetherDoNotConfirmEachOther`.
`TestWhoConfirmsATime` had a row in which eight nodes of 50 were a quorum. That was the bug, and the row now expects the opposite.

**The cost** is high in a large cluster. Up to nine nodes there is none.

- A round asks two thirds of the nodes or more, so the work of all rounds grows as the square of the nodes. A gateway keeps a connection to each of them.
- With 24 nodes on four busy cores, and a client on each, a read by key asked 17 to 19 nodes where it asked 7. Throughput fell from 3,900 to 4,300 a second to 2,200 to 3,000. Those are two runs of each, of 4 s.
- Nothing larger was measured. The figures and the projection in SCALE.md are from before this change, and will not hold.
- The loss of two nodes of one shard now pauses all statements for 6 to 9 s in a cluster of any size. Each statement then reads etcd twice, until one of the two returns or is removed. In a large and busy cluster, that can overload etcd.

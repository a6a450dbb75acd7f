# The full CI, the reproductions of earlier bugs, and the stress cases

Status: current.
Subject: Fault tests and the checker.

These ran after the last features of format 7, beside the [independent check](5030-a-check-of-every-changed-fault-test.md) of the tests. **None found a lost write or a wrong answer within the fault model.**

## `.ci/run full`

It took 38 minutes at `67cd8711`, and one test failed. `TestCrashesDuringMigrations` held a fill on the jobs' owner, and waited for it there. But the shards' leaders have filled their own rows since fills became tasks, and with two shards on three nodes the owner may lead none.
That was so in three of eight runs with a probe, and yet the test had passed several whole CIs. It now holds the point on every node. The other tests of that point already did, or have one node.

**The rule:** when work moves to another node, search the tests for each of its fault points. A test that holds the old node still passes whenever the two happen to be the same.

## The 169 reproductions

They ran at `311ea93b`, and again at the end on a machine with a load of over 100.

| Scripts | First | At the end |
|---|---|---|
| 166 | Pass | Pass |
| Former members of etcd on old disks | Loses a write | The same. It is a stated [limit](../docs/GUARANTEES.md#the-fault-model). |
| A shard that is stuck for want of an index's files | No verdict | No verdict. A replica now waits for its copy before it fetches, so the script misses its moment. A copy that holds both steps passes, and 5030 finds it as strict. |
| A build beside a hung disk | Pass | No verdict: three builds ended, and then the node did not lead again within 40 s. We infer that its probation had doubled to that length. Alone, the script passed. |

## The thirteen stress cases

All passed unchanged at the end, most of them at that load. Three are close to their limits, or short of our goal:

| | Runs | The script's limit | Our goal |
|---|---|--:|--:|
| An overloaded row keeps of its goodput, % | 51, 75, 129 | 50 | 80 |
| An overloaded shard | 93, 58, 68 | 50 | 80 |
| Round trips of ten inserts between zones | 14.4 | 15 | |

The first run of the row and of the shard was on the busy machine. Earlier, at a load of 25 to 115, the shard had once kept only 22% ([4870](4870-what-an-overload-still-wasted.md)), which nobody has traced, and the inserts had twice taken over 15.

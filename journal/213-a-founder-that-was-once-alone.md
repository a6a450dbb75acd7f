# A founder that was once etcd's only member waits for the nodes in its --join

Status: current, but [614](614-a-cluster-of-one-grows-only-by-its-command-line.md) now refuses joiners until the founder names one.

## The problem

A cluster of one or two founders begins with one member of etcd. After the cluster has grown, that node may return with an empty disk, or a copy from the time when it was
the only member. It then takes itself for a majority, and acknowledges writes that the cluster never gets. [164](164-stop-a-second-etcd-cluster.md) left this to a wait of 400 ms, in which its peers were expected to dial it.

Tests with real processes showed that the wait failed on a healthy network too. Members that are waiting to start dial nobody, and nobody dials a node that is no longer a member.
A founder that had started in this way also never stopped, since it had not been removed from the membership.

## What no rule can do

Compare two histories. In the first, a node started with `ledgerline start --dir D` stays alone, and is restarted. In the second it is joined by others, its disk is put back
to a copy from the first history, and it restarts while they are down or cut off. Its command line, its disk and the messages that it gets are the same in both. In the first it must serve, so in the second it serves too.
With an empty disk, the same holds of its very first start. No marker helps, because the disk forgets it, and no longer wait, because a partition can outlast it.

So one of three things must be given up: that a single node starts unattended, that it can be joined without a change to its command line, or safety in the second history.

| Option | Against |
|---|---|
| Found a cluster only by a separate command, and have a lone member wait for the operator at each start | A single node no longer comes back by itself. |
| Refuse joiners until the founder has been restarted with a `--join` that names them | It closes the case. But adding a node to a cluster of one then needs an outage, and `start --join ANY-NODE` is no longer enough. |
| Let nodes join, but keep etcd at one member until then | It trades a rare loss for a common one: the cluster would not survive that one disk. |
| Obey `--join` when it names others, and otherwise narrow the case as far as possible | Chosen. |

## What was built

All of it is in `member/founder.go`, but for the stop, which is in `fork.go`.

- A member that is the only voter by its disk does not start until every other node in its `--join` has answered, nor ever once a node has said that etcd has grown.
  This needs no timing. It applies to the first of two founders as it is, and to a lone founder once the operator has changed its `--join`, which its log asks for.
  A node that is named must itself have seen etcd grow.
- It discards such a disk as soon as it hears of a larger membership. One test run showed why: the others had no leader just then, the rules for a cold start let it start, and it elected itself.
- Members call the founder ten times a second whenever Raft does not.
- A founder that started unheard stops at the first call, and stays down until its directory is emptied.

Our first version still failed when the founder was no longer a member. The founder heard the leader, concluded that it was not a member, and forgot its callers. In the next round, 20 ms later, it had nobody to ask, and started alone.
It now remembers. And a founder that had started unheard on an old copy did not always stop: the true leader's Raft reached it first, and made it a follower, with replicas that had gone their own way.
A lone member now keeps Raft traffic from outside its membership away from etcd. Our first test of waiting members passed without the fix, because two waiting members start as soon as they hear the founder, and then dial it. The test now leaves one of them down.

## What remains

In each of these, the nodes that forgot were a majority of the copies of the control data at the time that their disks show:

- a lone founder whose `--join` names nobody, on an old or empty disk, that no member can reach as it starts;
- most of a former set of members that start together on old or empty disks (164). The same argument applies: they see just what they would see after a restart of the whole cluster.

`--trust-disk` is the operator's word that the silent members are gone, and so counts as their forgetting.

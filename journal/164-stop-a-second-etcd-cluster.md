# Stop former etcd members that have formed a second cluster

Status: current; extended by [213](213-a-founder-that-was-once-alone.md).

[127](127-replace-etcd-members.md) left two ways for former members of etcd to make a cluster of their own.

## Old copies of a whole membership

Three founders are replaced, and later start together on copies of their disks from before. We reproduced it. They elect a leader and a timekeeper, take leases and become ready, with the
old data. Their disk epochs are in the old etcd too, so their disks pass for current. And nothing ever ended it: the real cluster's etcd leader contacted them each second, and only a
stopped member listened.

It cannot be prevented. All that those nodes can see is just what they would see if the whole cluster had restarted, or been restored from a backup.
Nor can the shards refuse them, since they bring old replicas of their own.

| Option | Against |
|---|---|
| Listen for the true leader before every cold start | Every restart of the whole cluster pays. A node is called only once it is not live, which takes 5 s or more. It is no help across a partition. |
| Ask the other nodes in the old registry | The members that replaced them may all have joined since. |
| Compare terms or indexes when the two meet | Both go on rising, so either may be ahead. |
| Ask the caller whether this member has been removed | It ends the second cluster, and does not prevent it. |

We built the last, in `member/fork.go`. A member that learns that it has been removed, and whose own etcd afterwards still confirms its membership, is in a fork: a second cluster. One that
merely missed its removal gets no such confirmation. The node stops, and does not start again until its directory has been emptied: its replicas may have gone on from the old disks too.
Once most members have stopped, no lease of that cluster is renewed. `TestTrapASecondClusterEndsWhenTheFirstCalls` failed before.

If a fork lives long enough to remove a true member and call it, that one stops too. We prefer that to two clusters.

## A founder that replays its first entries

A member rejoins with an empty disk. If the leader still had the log's start, a founder that began alone passed through a membership of only itself, and could have elected itself if
contact was lost just then.

Now a lone member commits 2,000 empty entries before it adds its first peer. The start of the log is then gone, so every joiner gets a snapshot, with the membership of that moment.
Growing from one node to three voters took 2.2 s without that and 2.8 s with it, in one run each on a busy machine. We never reproduced the election, so no test shows this fix.

## What is still assumed

See [213](213-a-founder-that-was-once-alone.md).

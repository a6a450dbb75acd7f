# A cold start hears from most of the other nodes

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

## The problem

[613](613-ask-beyond-the-members-before-a-cold-start.md) proves that former members of etcd on old disks cannot tell their start from a power cut. The proof copies the disks before any other node has joined.
We had been quoting it for more than that. If the disks do know of another node, the two histories differ: after a power cut that node answers, and names the same voters.

## The rule

If no member has run on from a time with a leader, a member first hears from more than half of the other nodes that its disk lists. An answer counts only if most of the voters that it names have answered too.
Otherwise a node that knows of the successors would vouch for the old disks merely by being up, while the successors are down. One with an empty disk counts, or it could never join again.

| Whom to wait for | |
|---|---|
| All the others | One dead machine of hundreds keeps the cluster down after every power cut. |
| A majority of all nodes, members included | Five old members of nine nodes are one by themselves. It closes nothing in small clusters. |
| Those in `--join` | It names the founders, who are the old members. |
| **Most of the others** | Chosen. Dead, drained and removed nodes do not count, since they are often off. |

| Where the list is | |
|---|---|
| In etcd's own files | Always as old as the disk, but a stopped member would have to replay the registry and the shard map by hand. |
| In the identity | Its checksum covers every field, so the last release would call the file damaged after a rollback. |
| **In a file of its own, which only members write** | Chosen. A disk of an earlier release has none, and starts as before. |

A round asks 32 nodes, and answers add up, so a thousand nodes are not all called at once.

## The cost

A cluster of four or six has one other node. If that is down, and not yet declared dead, a restart of all the members waits for it or for `--trust-disk`. With two others it waits for both.
That is no accident of the rule: it is the very history that the rule must refuse. After a crash, that node's shards wait for it anyway, but the rest used to serve.
We had not foreseen that one of our own tests relied on it. `TestALossIsNoticedWhenThePartnersReturnLater` starts its fourth node late on purpose, and now deletes the list first.

`TestTrapFormerMembersWaitForTheOtherNodesThatTheyKnowOf` serves old data without the rule.

## What no rule can do

Three cases look exactly like a sound restart: a lone node on an old copy, two old disks of three that nobody else remembers ([1012](1012-two-old-disks-of-three.md)), and 613's own.
They were listed as known bugs, which promised a fix. They are now the stated limit of the fault model, and their tests, named `TestLimit…`, require the nodes to serve exactly what their disks hold.

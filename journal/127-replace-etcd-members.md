# Let etcd's leader replace etcd members one step at a time

Status: current; [213](213-a-founder-that-was-once-alone.md), [214](214-a-learner-may-have-been-promoted.md) and [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) close cases that it left open, and [237](237-a-restarted-etcd-member-begins-a-new-term.md) removes a dead voter only after its successor is promoted.

## The problem

The first founders were etcd's members for good ([04](004-restart-etcd-members-empty.md)). A cluster that began with one node never
survived that node's disk, and three lost machines in a year ended any cluster. But the rules for a member that
forgets counted on everyone knowing who the members are.

## Options

Weighed by argument.

1. **Give the lost member's ID to another node,** and change only its address. The majority never changes, and the newcomer is just a
   member with an empty disk. But the old holder may only be paused, and then two processes vote as one. Nor can it grow.
2. **A plan in etcd, carried out by an elected role.** Each step needs a record, and each record a repair after a crash.
3. **etcd's leader makes one move at a time, from what it sees.** Chosen. `plan.go` is a pure function of the membership, the nodes and who answers.

## The order

A newcomer is a learner first. Between an even number of voters and the next odd one the majority is the same. So a
dead voter is removed *before* its successor is promoted (3, 2, 3), and a live one *after* (3, 4, 3). `TestNoChangeRisksTheMajority`
plays every state of up to six nodes, and checks that no move uses up the last spare voter.

A learner is started once, by the leader's call. One that is found stopped is removed, and may be added again as a new member. So the rules for members that may
have lost data never apply to learners.

## Who the members are

A stopped member reads the membership from its own database, with the index at which it held. It asks everyone named there, and everyone whom they name, and goes by
the newest. Then the old rules apply unchanged. If all members stop in the middle of a change, the bare majority that starts can be one member short of a majority,
by the membership in its most up-to-date log. After 5 s the others with a log start too. Not covered: a disk swapped for an old copy in just that case. (See
[231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md).)

The other nodes need no key and no watch. Their client already checks its member by listing the members. When the list
changes they confirm it through the leader, and write it beside their identity.

A lone member had an election timeout of 100 ms, to start fast. That cannot be changed once it has peers, so now it has the usual one, and is told to stand for
election at once.

## What failed

Both were found by the real-process tests, on their first run.

- **Tidying up made a second cluster.** A removed member deleted its files. The three founders came back together: one with its own stale disk, one with an old
  copy, and the last to leave with its own. That one saw that it was no longer a member, and deleted the only proof that the others had been removed too. They took
  it for a member with an empty disk, and elected a leader. Two timekeepers then contradicted each other. Now the files stay until the node is added as a member
  again. The leader also contacts nodes that are not live, and a member whose peers are mostly empty listens for 3 s before it starts.
- **A shard went back to being alone.** The founder of a cluster of one came back with a disk from before the others joined, less than one disk epoch old. Its
  replicas were their shards' only voters, so they had nobody to ask, led, and a read missed a committed row. No earlier test had an old disk from before a change
  of members. We made such a replica ask the nodes that the shard map names, and the test failed again: the minimum log position of [12](012-ask-peers-after-a-restart.md)
  works by holding back requests for votes, and a lone voter sends none. Now it does not stand for election at all while it is behind.

The same disk tells etcd's member that it is alone. So a lone member listens for 400 ms before it starts: its peers, if it has any, dial it ten times a second.
Every start of a single node pays that. Clients also refuse a lone member once they have known several, since the membership never shrinks to one.

## Not covered

- Most of some old membership starting together on old copies, or all of it on empty disks, with no address of a current node. Old copies now stop when they are
  called ([164](164-stop-a-second-etcd-cluster.md)).
- A member that rejoins an etcd younger than 2,000 entries replays the log, and so the old memberships. If the log is over a megabyte and contact is lost after the
  first message, a founder that began alone could elect itself. This is from reading; it was not reproduced. It is closed by 164.

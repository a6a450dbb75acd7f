# An etcd member that forgets

## The problem

The same command must bring a node back with its own disk, an old copy or none. Raft assumes that a member never
forgets. One that has can elect a leader that lacks a committed change to the catalog. From the Raft library's code we
also knew that it panics when a leader believes it holds entries that it does not.

## Options

These were weighed by argument. Only the last was built.

1. **Remove the member and add it again,** as etcd's manual says. It needs a majority, so it does not help when all
   nodes restart together. And between the two steps three members are two: lose one more disk and nothing can go on.
2. **A stamp on the disk, checked against etcd,** as the shards do. Circular here, and blind to a copy made after the
   last stamp.
3. **Filter the votes** of a member that has just restarted. etcd offers no place to do that.
4. **Keep the membership fixed, and decide who may start.** Chosen. With a leader, it commits an entry without the
   newcomer and hands over; after that the newcomer's disk does not matter, and it always starts empty. With no leader,
   a bare majority starts that includes the best log, so the winner of the election has everything.

Always starting empty looks wasteful. But it makes one path of own, old, empty and corrupt disks, and every restart
exercises it. etcd holds only the catalog and leases.

The membership is no longer fixed, but a restart still does not change it: see [127](127-seats-that-move.md).

## The cost

Each restart of a member changes etcd's leader, and fails the writes in flight. And with three members, one down and
another restarted, the cluster waits for the first, where plain Raft would go on. `--trust-disk` is the way out.
`TestTrustDiskGoesOnWithoutAMemberAndMayLoseWrites` shows what the wait buys: the same history without it loses a table.

## What failed

All found on real processes, none by the unit tests of the rule.

- **No cluster of several nodes could be founded.** An empty member joins only if another names the cluster's version,
  which is set by the first leader, who needs that member's vote. We answer `/version` ourselves.
- **Then founding took 7 s.** We blamed a handover that lost the first leader's first entry, and guarded against that.
  It made no difference. A goroutine dump showed the joiner waiting on `/downgrade/enabled`, which also wants a leader.
  Now five nodes with 20 shards are ready in 0.5-1.2 s.
- **Restarting three of five took 5.4-6.5 s** at times. The surviving leader sat on the barrier, which it could not
  commit without the very members that waited for it. It now gives up when it stops leading: 1.2-2.1 s in six runs.

We also killed random subsets of five nodes for 28 rounds, wiping a disk in every other round, with etcd made to take a
snapshot every 40 entries. Each time the cluster came back with the table made just before.

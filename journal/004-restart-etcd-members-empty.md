# Restart an etcd member empty, and control which members may start

Status: current; extended by [127](127-replace-etcd-members.md) and [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md), which shows that votes can be filtered after all.

## The problem

The same command must bring a node back with its own disk, an old copy or none. Raft assumes that a member never
forgets. One that has can elect a leader that lacks a committed change to the catalog. From the Raft library's code we
also knew that it panics when a leader believes it holds entries that it does not.

## Options

These were weighed by argument. Only the last was built.

1. **Remove the member and add it again,** as etcd's manual says. It needs a majority, so it does not help when all
   nodes restart together. And between the two steps three members are two: lose one more disk and nothing can go on.
2. **A disk epoch (a counter on the disk), checked against etcd,** as the shards do. That is circular for etcd's own
   disks, and it does not detect a copy made after the last epoch.
3. **Filter the votes** of a member that has just restarted. etcd offers no place to do that.
4. **Keep the membership fixed, and decide who may start.** Chosen. If etcd has a leader, that leader commits an entry
   without the returning member, as a barrier, and transfers its leadership. After that the returning member's disk
   does not matter, and it always starts empty. If there is no leader, only a bare majority starts, chosen to include
   the most up-to-date log, so the winner of the election has every committed entry.

Always starting empty looks wasteful. But it gives one code path for current, old, empty and corrupt disks, and every restart
exercises it. etcd holds only the catalog and leases.

The membership is no longer fixed, but a restart still does not change it: see [127](127-replace-etcd-members.md).

## The cost

Each restart of a member changes etcd's leader, and fails the writes in flight. And with three members, one down and
another restarted, the cluster waits for the first, where plain Raft would go on. `--trust-disk` is the way out.
`TestTrustDiskGoesOnWithoutAMemberAndMayLoseWrites` shows why the wait is needed: the same history without it loses a table.

## What failed

All found on real processes, none by the unit tests of the rule.

- **No cluster of several nodes could be founded.** An empty member joins only if another member tells it the
  cluster's version. But the first leader sets that version, and cannot be elected without that member's vote. We
  answer `/version` ourselves.
- **Then founding took 7 s.** We blamed a leadership transfer that lost the first leader's first entry, and guarded
  against that. It made no difference. A goroutine dump showed the joiner waiting on `/downgrade/enabled`, which also
  wants a leader. Now five nodes with 20 shards are ready in 0.5-1.2 s.
- **Restarting three of five took 5.4-6.5 s** at times. The surviving leader kept waiting on the barrier entry, which
  it could not commit without the very members that waited for it. It now gives up when it stops leading: 1.2-2.1 s in
  six runs.

We also killed random subsets of five nodes for 28 rounds, wiping a disk in every other round, with etcd made to take a
snapshot every 40 entries. Each time the cluster came back with the table made just before.

# Have the checker add, drain and remove nodes while faults run

Status: current.

Nodes now join, drain and die for good, etcd's members change, and leaderships move by load. The checker knew none of it. It was extended by
someone who had read the documents and some journal entries, and none of the database's code. All figures were measured.

## What `--moves` lacked

An author of the balancer had added it. It drained nodes, but counted nothing, so a run in which nothing moved passed; on a third of
the seeds there were three nodes, and nowhere to move to. It judged nothing about where the replicas ended. Its last undrain could fail unseen, and a plan did not record it.
Now it must reach an edit of the map, and the fleet must stop moving replicas.

## An operator beside the nemesis

Joins and removals could have been further kinds of fault. But a node suffers one fault at a time, so the node that drains would never have been the one that is killed. So a
simulated operator does them beside the faults, and reserves a node from the nemesis only for the moment in which that node leaves.

New kinds of fault and new targets are drawn only for fleets. Seed 11029 still draws its kept plan, byte for byte.

The guarantees' assumptions limit what that operator may do. Only one node at a time may lose data. A node that is lost for good counts as that one, until its replicas have
been rebuilt. Six nodes and three founders always stay.

## Checks that could not fail, and one that would have failed wrongly

- **A rolling restart.** We killed the nodes in place of stopping them, and the first check passed. Gateways retry through an election, and few
  transactions hold a lock at that moment. Now two rows that the node leads are kept locked, with another transaction waiting. With kills the same
  seed then failed with 40001, five times or more. With clean stops it passed.
- **Divided values ([131](131-spread-frequent-index-values.md)).** The old tables are far too small. One of 100,000 rows had no value divided, and one of 200,000 did. Another of 200,000, a
  third of them one value, did not. [SQL.md](../docs/SQL.md) names no such limit. The new table has 300,000. Seed 16024 still audited no divided value, on a starved machine,
  so one such index now stays. Its audits do not count toward that ([162](162-reviews-of-changed-tests.md#a-third-reading)).
- **Leases.** A node that is cut off from etcd may renew through its renewal batcher. So the cut now includes the renewal batchers. One time in three it does not, and then
  only `ledgerline.nodes` says whether it has a lease.

## A check that never finished

In [118](118-second-run-on-separate-machines.md) the checker was silent for 150 s after a cluster had died for good. By its code, it waited two minutes for writes,
and then each index change waited two more for its job. Now requests are abandoned once the first wait is over. A test pauses all nodes for good, and requires `settles`.

## The runs

[bench/results/torture-fleet.txt](../bench/results/torture-fleet.txt) has all of full length. They shared 32 cores with other work, at load averages of 50 to 890.
No run got a wrong answer, or lost a write. These did not pass:

| Seed | Reported | Why |
|---|---|---|
| 16024 | no divided value | The workload, as above. |
| 16034 | `sqlstate` | The checker. It drained a node that had not yet joined, and rightly got 42704. |
| 16026 | `restart` | While etcd's leader was restarted, three other members failed their renewals for 2 s, and one refused reads. The lease was 3 s, and the load average over 550. Eight nodes had lost leases before any restart. |
| 16035 | `settles` | The nodes had lost the cluster's time. In 4 s they ran for 0.8 s, and waited 119 s for a core. Another cluster in that state came back when the load fell. The plan passed later, which proves less. |

Load is not all of 16026. In three more runs, of 14 nodes and also on a busy machine, the clean stop of a member of etcd often made other nodes log failed renewals
for a second or two. No request failed there. But statements are refused after 2 s of that, if the lease has ended.

These runs did not find the two ways to lose writes of [160](160-old-disk-bugs-after-a-move.md), though many were made before that fix. Those need three or four things at once.

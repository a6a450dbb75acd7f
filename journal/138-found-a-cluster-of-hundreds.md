# Let only five founders poll while a cluster of hundreds is founded

Status: current.

Four hundred machines start in any order, and must all be in the first layout. We found these by reading, before any large run.

- While it waited for the others, every founder read the whole registry ten times a second. At 400 that is up to 1.6 million entries a second.
  Now five founders poll a count, and read the registry once. The rest watch one key.
- Every founder tried to write the cluster's record, and the layout. Now those five do.
- A candidate's rank was the number of lower IDs that had registered before it. Started in reverse, all had rank 0, and polled the elected roles at the
  full rate for good. A founder's rank is now its place in the list, and candidates of high rank make their first poll later.
- Nodes without a member of etcd, or without the cluster's time, asked again four or five times a second. Those retries are now spaced by the cluster's size.
- One founder that never came blocked all. Now the cluster begins 40 s after the last arrival, if at most a tenth are missing. Only the layout depends on who is
  there, and one compare-and-swap decides it. A latecomer is given replicas as any new node is ([121](121-one-elected-balancer.md)).

The first five must still all come. etcd is founded only when all its members say that their disks are blank ([04](004-restart-etcd-members-empty.md)).

We kept the full `--join` list, rather than a count of nodes to expect. It gives each founder its ID without a race, and every address without a call.

Measured on one machine:

| | |
|---|---|
| 200 nodes and 800 shards, until all serve SQL | 2.5 s before, 2.9-3.1 s after |
| 1,000 nodes, including the time to start the processes | 7.9 and 10.9 s |
| The same, after all were killed | 12.9 s |
| 400 nodes, started at random within 15 s | 23 s after the first |
| 28 of 30 founders, started in reverse | 42 s; a latecomer had 6 replicas within 25 s |

So the change gained nothing at 200 nodes that start in the same second. The old polling would hurt only with a long wait and a costly network, and we
never ran the old code under those conditions.

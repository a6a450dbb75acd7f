# Aim the faults at busy nodes when torturing 200 nodes

Status: current.

## Making the faults hit something

With 800 shards, the twenty busiest rows have at most twenty leaders. A node picked by chance mostly holds nothing that is being written, and
one fault at a time is nothing to 200 nodes. So faults are aimed at those rows' leaders and replicas, at the nodes that have writers, at etcd's members and at
renewal batchers, as well as at the old roles. Five begin together. A run counts the faults that hit whom they were aimed at.

Three writers and a reader on each node would have spent the machine on the checker. So 24 nodes have them. Audits, index changes and the last reading go through all.

At first the five faults of a group chose their targets one after another, and only 52 faults fitted into 90 s. Now they choose at the same time.

## The runs

Each had 200 processes and 800 shards on 18 cores, with its disks in memory.

| Seed | Variants | Lease | Faults | Index changes | Transactions | Result |
|---|---|---|--:|--:|--:|---|
| 16006 | light | 3 s | 52 | 61 | 47,890 | passed |
| 16101 | light, fleet, rolling | 3 s | 76 | 75 | 75,650 | passed |
| 16105 | light, fleet | 10 s | 81 | 85 | 80,475 | passed |
| 16102 | skew, rolling | 10 s | | | | none |
| 16103 | fleet | 10 s | | | | none |
| 16104 | light, skew, fleet | 10 s | | | | none |

In 16105 up to eleven nodes suffered at once, and 56 faults hit whom they were aimed at.

Three runs were stopped after 300 s, which was all that a run could have of those cores, and so left no history. Other work took many of the cores
meanwhile: we saw the nodes get 6 to 13. Seed 16104 had got through its faults and a kill of all, and its jobs were ending again.

## Wide commits, when the cluster is slow

Seeds 16102 and 16103 had the large commits, and never came as far as their faults. In 16103 nodes lost their leases, and there were nine timekeepers in three minutes.

A commit of a thousand rows or two spans most of the 800 shards. Twenty of the nodes had by then counted 543 recoveries of abandoned commits. They had sent 1,614
prepares, 6,597 queries for prepare results, and **106,673** messages that announce an outcome: about 200 for each recovery. We infer that every participant of a slow
commit recovers it, and tells all the others. The messages of one commit then grow with the square of the nodes, and they come just when the cluster is slow.

We did not separate this from the want of cores. [184](184-one-recovery-coordinator.md) has what was done about it.

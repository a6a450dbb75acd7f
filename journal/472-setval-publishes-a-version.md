# setval ends other nodes' blocks by publishing a version of the catalog

Status: superseded in part: since [1811](1811-one-node-serves-a-sequence.md), nodes have blocks of their own only under `CACHE`.

Each node reserves blocks of a sequence's values from etcd. A fixture or a restore loads rows with given keys and then calls `setval`. If any node went on with its old block, it would hand out duplicate keys. Nothing here was timed.

| Option | Why not |
|---|---|
| Telling every node | A paused node hears nothing, and wakes with its block. |
| A lease on each block | `setval` would always wait for it, and every sequence in use would need renewals. |
| `setval` as DDL that replaces the counter | It is called inside queries, once for each table of a dump, and must not be rolled back or make its transaction a schema change. |

The schema lease already stops a node that misses a version. So one transaction of etcd gives the counter a new epoch and publishes a version that counts one more `setval`, and the statement waits for that as any schema change does.
At first these were two steps, and a `setval` that was cancelled between them held on some nodes only.
A node that sees the count rise checks a block's epoch before it uses that block again. `nextval` otherwise calls etcd no more than before. The counter records whether more than one process has ever reserved from it.
If none but the caller's has, as in most restores and migrations, no version is needed.

`RESTART` is DDL, and so can be rolled back. It gives the sequence a new counter.

The sequence of a serial or identity column has the same descriptor, counter and functions as any other, but is kept in its column's record, where format version 2 has it. Making it a record of its own would have needed a migration of the catalog
during the upgrade, and would have halved the number of tables that the catalog can hold. It moves out when a statement parts it from its column.

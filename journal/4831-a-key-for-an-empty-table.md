# An empty table gets its primary key without a job

Status: current. It adds to [4820](4820-the-fixed-cost-of-a-schema-change.md).
Subject: Migrations and DDL in blocks.

A dump of 53 empty tables should load within ten times PostgreSQL's time. **Statement by statement it still does not: it takes about 45 times as long. In one block (`psql -1`) it is as quick as PostgreSQL,** and was so before.

## Where the time goes

Three nodes and 12 shards on four cores of a **very busy** machine, with fsync on, against one PostgreSQL 15. Three runs of each in turn. The dump is made up, in `pg_dump`'s order.

| Seconds | Before | After | PostgreSQL |
|---|---|---|---|
| 53 tables and their identities | 2.9, 7.3, 2.3 | 4.4, 2.6, 5.0 | |
| **53 primary keys** | **18.5, 17.0, 30.2** | **4.2, 2.8, 3.3** | |
| 27 unique constraints | 5.6, 5.2, 9.3 | 6.8, 4.5, 6.0 | |
| 106 indexes | 13.0, 17.6, 17.9 | 14.2, 19.6, 17.0 | |
| 52 foreign keys | 5.1, 6.2, 9.4 | 3.7, 7.3, 11.4 | |
| The whole | 45, 53, 69 | 33, 37, 43 | 0.72, 3.9, 0.87 |
| The same in one block | 0.52, 0.34, 0.68 | 0.48, 0.47, 0.74 | 0.92, 2.9, 0.64 |

Only the row of the primary keys shows the change, and the others show the noise. PostgreSQL's own dump of that schema also loads in one block.

## The decision

A block alters an empty table without visiting it: its commit takes the table offline for one version, fences the shards, and checks that the table is still empty. A lone statement always became a job, so that no write would wait.
But the job for a new primary key ends by taking the table offline too, and fails its open writers in the same way. So such a statement now takes the block's path: two versions for a dozen or more.
If a row comes first, that commit fails and the statement runs again as a job. `ledgerline.jobs` then shows both.
The cost: if a node has just died, the empty table is offline until its lease ends, as after `TRUNCATE`. The job's earlier versions would have waited that out online.

Our first condition was any rewrite that converts no value. That was too wide: an open transaction can follow a job's rewrite that keeps the keys, and would have got 40001.

## Not taken

| | |
|---|---|
| The same path for indexes, unique constraints and foreign keys | We estimate a dump of 14 s. But a write would wait for an index change, which P4a forbids, and a table that is empty now may be a busy queue. |
| An online path with fewer steps for an empty table | F1's order still needs three or four versions, of five. It cannot reach ten times, which is less than one version costs. |
| `CREATE DATABASE ... TEMPLATE` | A restore is a client, so its code does not fit. The server would have to renumber every reference between tables, types, routines, views and grants. Not begun. |

An index on 100 rows is unchanged, but for one round of calls ([4830](4830-race-the-tail-of-a-phase.md)).

# Attempts to break the fixes of SQL, backups, limits and builds

Status: current.

An independent check tried these on a cluster of three nodes and 32 shards, beside PostgreSQL 15.

| Fix | What was tried | Result |
|---|---|---|
| 580 | 24 ways to chain tokens, comments, quotes and labels, each up to 40,000 times; large `CASE`s and `UNION`s | Held |
| 581 to 584 | Volatile keys; `now` and `today` in three zones; the tests of clients, and sqllogictest | Held. `'now()'` and `'today allballs'` get 22007 |
| 585 | Some 90 everyday patterns | No wrong match, except that classes hold only ASCII, as SQL.md says |
| 587 | Some 110 queries, each also as a view | No wrong view. `'t'::boolean` was refused, and no longer is. `pg_catalog.bpchar`, `pg_catalog.overlay(...)` and `OVER "W"` still get `0A000` in a view |
| 700 | Two tables that swap names under traffic, and under old snapshots that read through an index | Held |
| 701 | Identity and serial columns; a rename or `OWNED BY` together with the reversal | Held |
| 703 | A change that is undone during a `COPY` | Broke: [761](761-a-change-that-is-undone-fails-a-backup.md) |
| 670, 671 | Names that resemble the node's, paths with `..`, `Origin: null`; the modes of a node's files | Held |
| 672 | Clusters on a loaded machine, for some fifteen minutes | No false alarm in the logs that were searched |
| 680 | Rows of 5 bytes to 3 MB, in order, in reverse, unordered, with a limit, through an index, and locked | No row lost, and no loop |
| 556 | Three rows of nearly 8 MB in a covering index, and in a rewrite | Held |
| 559 | Six kinds of statement beside writes that violate them | Held: no write was refused by a statement that failed |
| 559 | Writes that free a value and use it again | Broke: [760](760-a-freed-value-failed-an-alter-table.md) |

557 and 673 were only read. No node was killed.

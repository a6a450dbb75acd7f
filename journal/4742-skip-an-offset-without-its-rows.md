# Skip an OFFSET without its rows

Status: current.
Subject: SQL, values and keys.

**The problem.** A page by `OFFSET` in the order of the primary key took five times PostgreSQL's time. We then tried the order of a secondary index, which is how most applications page, and that took twenty times. Each skipped entry had its row fetched from another shard.

**Three changes.**

1. A limit has its scan *skip* rows, which decodes none, and takes a secondary index's entries without their rows. It does so only if nothing is computed from a skipped row, since PostgreSQL would show that computation's errors and effects. Nor does it skip what must be filtered at the gateway, or locked.
2. Each round of a merge asked for the whole limit again, and half as much for chance. It now asks for what is left, and four standard deviations.
3. The merge's heap no longer goes through `container/heap`, which was 5% of all CPU, and two fifths of the gateway's, where the work is serial.

Medians in milliseconds, of 9 or 15 runs in turn, with 300,000 rows and three nodes on four cores of a very busy machine. Compare only within a row.

| Changes | `ORDER BY`, `OFFSET` | Before | After | PostgreSQL 15 |
|---|---|--:|--:|--:|
| 2 and 3 | Key, 30,000 | 47.4 | 33.5 | 5.6 |
| 2 and 3 | Key descending, 130,000 | 73.5 | 74.0 | 19.1 |
| 2 and 3 | Secondary index, 20,000 | 67.0 | 67.2 | 3.7 |
| All | Key, 30,000 | 18.2 | 15.1 | 4.4 |
| All | Key, 3,000 | 3.5 | 3.5 | 1.0 |
| All | Key descending, 130,000 | 46.0 | 42.6 | 16.0 |
| All | **Secondary index, 20,000** | **76.0** | **16.1** | 3.7 |
| All | Secondary index, 200 | 2.4 | 1.5 | 0.7 |

**What is left.** That is 2.7 to 4.3 times PostgreSQL's time, and the aim was three. Over half of the CPU is at the shards: Pebble's iterator, and trimming rows that are then thrown away. The next step is to ask for keys alone until the offset is passed.

`count(*)` took 1.7 to 2.1 times PostgreSQL's time on these cores. Nearly half of it is Pebble's iterator, which the scanner of SST files would replace at a quarter of the cost. That needs bounds on open files and on wide blocks, and was not built.

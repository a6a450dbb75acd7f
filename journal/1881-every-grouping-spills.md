# Every grouping spills, and a spilled join is ordered by hash

Status: current.
Subject: Overload and memory.

On a table as large as `--memory`, `count(DISTINCT)`, `DISTINCT ON` and a join on keys of 192 bytes failed with 53200.

## Aggregates that have no small state

| Option | Verdict |
|---|---|
| Plan `count(DISTINCT v)` as a grouping by `v` beneath a count | The shards could do a part. But it covers neither two such aggregates nor lists. Not built. |
| Once memory is full, sort the rows of new groups | One group with many values still fails. |
| **Spill each state as parts, under the group's key, the aggregate's number and the input's key** | One sorter serves all kinds. Equal inputs come back side by side, so a count remembers only the last. |

A list must be in memory in the end. So a group whose list has a sixteenth of the spill threshold stays in memory, and fails there before it has filled the disk.

`DISTINCT ON` with an `ORDER BY` compares each key with the last. Any other streams until its set is full, and then sorts the rest twice: by key, and back by arrival.

## Joins

A spilled join sorted its inner rows by key, kept each block's first key in memory, and read a block for every outer row. It now sorts by the key's hash, so a block costs 8 bytes of key.
Once the probes have read as many blocks as there are, and if nobody needs their order, the remaining outer rows are sorted by that hash too. Partitioning both sides would save the two sorts, but needs recursion and a case for one very common key.

The table in memory keeps its records in chunks, and is charged 48 bytes a row where it was 112. So it spills later.

## What is left

One run on a busy machine, against PostgreSQL with its parallel workers:

| | 100,000 orders | A million | PostgreSQL, a million |
|---|--:|--:|--:|
| `NOT EXISTS` | 125 ms | 1,660 | 241 |
| A report on three tables | 231 | 2,940 | 595 |

They grow 13-fold for ten times the rows, and no longer 30-fold, but are still five to seven times as slow. A third of the gateway's time is cache misses in the hash table.
And it idles for a third of the query, since it asks for the next pages only when it has used the last. Reading ahead, and probing a batch of keys at a time, are the next steps.

# Only a copy gets an alteration's rows

Status: current.
Subject: The change feed (bug).

**The problem.** [2201](2201-a-feed-is-a-timestamp.md) sends a truncation and a snapshot whenever a table gets a new primary index. Without `truncate` the rows came twice.
Reading found the mirror image: with `truncate` but no `insert`, an `ALTER TYPE` emptied the subscriber. And a new column's volatile default, which keeps the index, sent nothing.

PostgreSQL 15 was asked through `test_decoding`. For a change of type, a default of `random()`, a serial column, a constant default and `SET LOGGED` it sends an empty transaction. Its subscriber silently differs.

## A rewrite

| Option | Against it |
|---|---|
| Send nothing, always | A full copy differs, as in PostgreSQL. Worse, a block's own writes go to the new index, and only its snapshot has them. |
| Send deletions where `truncate` is not published | An archive of insertions has asked for none. A deletion misses a row whose key the subscriber has converted, which then comes twice after all. |
| **Send the rows only if all four operations are published** | History must tell a rewrite from a truncation. |

A change now says whether it empties its table, and whether its transaction has written it, and the history's record keeps that.
One case is left: a block that both writes and rewrites. Its rows and the copied ones can have one timestamp, so nothing tells them apart. If only `truncate` is left out we delete and insert all rows.
Otherwise reading fails, and goes on once the publication is widened. To compare the two indexes would need the conversion, which history does not have.

## A volatile default

The job's own updates cannot be sent: the column does not exist yet, and the statement may fail ([2272](2272-breaking-the-feed-undo-and-increments.md)). We first meant to treat the install as a rewrite.
But a subscriber compares all its columns for a table without a key, so the deletions that stand for a truncation could miss, and double the rows. An update that misses does no harm. So each row gets one, from NULL.

Such an install took one version, whose time is chosen before it shows, so a poll could pass it. It now has a reservation first, which takes nothing offline. No test stages that race.

# Breaking the feed, undo and increments

Status: current.
Subject: The change feed (bug).

**The problem.** [2200](2200-the-catalog-keeps-its-history.md) to [2202](2202-increments-and-imports-replay-a-feed.md) needed a check by someone who had not written them.

## Row for row

Three nodes served two clients, with 767 commits of 16 kinds: transfers, swaps of unique values, changed primary keys, savepoints, a trigger, and a table of twelve types without a key. Each of three rounds added
a COPY of 20,000 rows, two truncations, a job's rewrite and a block's, an index build, a split, and a node's kill within a second of the split's start. The retention was 10 s.

Two subscriptions of PostgreSQL 15 equalled the source afterwards. One had followed all along, and never showed half a transfer. The other was disabled until the end. A restore of the increments was equal too, to the end and to a moment in the middle.
So was an import under the same statements, which was killed five times, and met a split and a node's kill. All this was a light load for under a minute, with the backup in a directory. It found nothing.

## What reading found

Every fault lay where a record of the catalog's history meets a reader of it.

| Hypothesis | What happened | The rule now |
|---|---|---|
| An increment ends *at* a record, and the feed sends a rewrite's rows at that very time | After a mistaken `ALTER TYPE int`, the last covered moment restored rounded prices into the old numeric column | It ends before the record |
| A block's rows commit before its DROP's record | That moment had the block's UPDATE, and still the dropped table | A record also has the time of its reservation |
| Equal definitions at both ends do not mean none in between | A migration and its reversal left a chain that verified, and failed to restore with 22P02 | Each record in between must have the same columns |
| History ignores checks | So did a check that was dropped, violated and added again, with 23514 | A record has a digest of the checks |
| A period passes the records of unpublished tables | One of them hid a published table of its name, and a late consumer never got that one's transactions | Such a record ends the period if a table comes to light |
| A table that joins a publication is filled, but was asked about truncation under its old definition | `SET UNLOGGED` and `SET LOGGED` sent all rows a second time | The new definition decides |
| Filling ignores `publish` | A publication of deletions got insertions | It obeys it |
| `copy_as_of` finds its table by the first column's origin | A view's values went into the base table's columns by position | It resolves the name, and refuses a view |

One more came by accident. The job that stores a new column's volatile default sent an update of every row, without that column. That stopped a subscriber whose primary key it was to be. Such updates are now left out.

Ending a period at every record would be simpler. But a consumer that returns after a day would then scan its tables once for each refresh of an unrelated view.

**Wrong guesses.** We expected a job's rewrite to have no reservation, so that a poll could pass its record. It has one. `SET LOGGED` had none, and now has; no test stages that race.
A read of the past never used an index that was built later, nor trusted a later unique index or check. It had the old function, view and materialized view. An ordinary user was refused slots, publications and copies, also through DO and a view.

## Open

- A publication without `truncate` gets a rewritten table's rows twice. History does not say whether a new primary index came from a rewrite or a truncation; it should.
- By reading: a moment between two runs gets the foreign keys of the earlier. If one had been dropped and violated by then, the restore fails, loudly, after the rows.
- Buckets, a disk that really fills, and Debezium were not tried.

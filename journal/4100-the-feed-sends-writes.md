# The feed sends writes, and not just outcomes

Status: current.
Subject: The change feed.

**The problem.** A commit stores each row's last version, under the table's last definition, and the feed sent those. So an `INSERT` and a `DELETE` of one row in a transaction sent nothing.
That is the usual way to keep an outbox empty, and it lost every event, silently. We had met only rare forms of this, and mended each by itself:
[3216](3216-the-feed-lacked-writes-before-a-truncate.md), [3340](3340-writes-between-an-alter-and-a-truncate.md), [3351](3351-the-feed-lost-a-value-before-a-drop-column.md). Each of those fixes left cases open, and the second caused the third.

**The rule.** A commit that hides a write to a published table also stores all its writes to that table, in order. We call that a transcript.
A write is hidden if the transaction supersedes it, if it later changes how the table's rows are sent, or if it would arrive only among the rows of a rewrite.
The discarded rows and the interim definitions are gone. Only the code that reads those of format 6 stays.

## Choices

None was timed. A commit that hides nothing compares two counters for each table.

**Where the records live.** Several versions of a row at one timestamp would change every reader of the store. Live keys in a reserved index would need a second rule in the sweep, and in a split.
We store *tombstones that have values*. The sweep, its tallies and a split then needed no change: the store only had to hand out such a value. A write's record has its row's hash, so it adds no shard to the commit, and a divided feed finds it.

**Who pays.**

1. *Everyone.* An ORM's insert and update of one row is common, so this would slow users without a feed.
2. *A flag on the database.* Every table there would pay, and for good, since clearing the flag races with setting it. Publications of the last release would need a migration.
3. *A copy of the publications at each node, under a timer.* A commit would wait for etcd now and then, and a slow one could outlast the timer.
4. *A copy that the catalog invalidates.* Chosen. A statement about a publication touches the database's record, and so returns once every node has a new version.
   A commit under that version reads the publications again. It decides when it commits, so a block that was open meanwhile is covered.
   A watch covers a node that dies between the two steps. The cost is that such a statement now waits like other DDL.

**The columns of a write's moment.** A definition in each record would double a narrow row, and repeat all the labels of an enum. The catalog's history has one definition at a time, and none of a table that a block makes and drops.
So a transaction that changes the table stores one header, at hash 0, and each period asks that shard for headers: one more request in 200 ms.

**Order.** The plain order of writes is wrong. We check unique indexes after each statement, and a subscriber after each row, so `SET u = u + 1` would have stopped one that works today.
A transcript is therefore cut into steps, at statements and where a row recurs, and each step goes through the phases that outcomes have. A swap by way of a third value is three steps, as in PostgreSQL.

**Truncations and rewrites.** We first meant to store only what comes before the last of them, and to leave the rest to the refill at the install. That fails three ways:

- `TRUNCATE; INSERT; DELETE` still loses the event. If the transcript has it, the refill repeats the table's other rows to a consumer of insertions.
- Without the truncations in between, a subscriber gets two rows of one key.
- Where deletions stand for a truncation, they came from the old index, which lacks the rows that the transcript has just inserted.

So the header has the truncations, and one refill for any rewrite, and the history marks the change as `Transcribed`. The whole transaction then arrives as one.
To send the transcript later, with the install's refill, would need no mark. But a slot that stops between the two times no longer retains the records.

## Tests

`TestEachRowHasPostgresMessages` runs random blocks of writes, savepoints and DDL here and in PostgreSQL 15, across a split. It compares each row's messages, with the table's name and columns, for a prompt and a late consumer.
Three more consumers keep copies, whole and in halves, in which each change must fit.

    go test ./test/feed -run EachRowHas -seed 3 -blocks 200

Seeds 2 to 13, of 200 blocks each, found no fault of the feed, and two of the test. It took rows of two tables with one id for the same.
And its split never began: after a block has written and rewritten a table, splits wait until the retention has passed, since the old index has no definition. So it now splits before its first rewrite.

## What is left

- A transcript counts toward the 64 MB, with its old rows. A reader keeps the keys of one transaction's transcript in memory.
- During an upgrade no transcript can be stored. A block that writes and then changes a published table is refused, since the last release sent most of those writes. Others still send their outcome.
- A table that is published later has only outcomes for earlier commits, as has one whose `COMMIT` with DDL began before the publication was made.
- A changed primary key is still a deletion and an insertion. A rename of a schema or of an enum's label holds for the whole transaction.
- A row that recurs within one statement, through a trigger or a foreign key, ends a step where unique indexes may not hold.
- Writes after a rewrite come before its refill. If it has changed keys or unique values, a subscriber can report a duplicate, as with PostgreSQL.

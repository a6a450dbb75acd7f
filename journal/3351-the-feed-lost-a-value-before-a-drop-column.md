# The feed lost a value that was written before a DROP COLUMN

Status: superseded by [4100](4100-the-feed-sends-writes.md).
Subject: The change feed (bug).

An independent check inserted a row, dropped a column, inserted another and truncated the table, all in one block. The first row arrived without its value.
That was a regression of [3340](3340-writes-between-an-alter-and-a-truncate.md), which read all rows with the definition at the last write. Without the `TRUNCATE` the value had always been lost, since the rows were read with the block's final definition.

The definition that a block remembers now keeps the columns that only its earlier writes had. If the table stays, the history gets the same second record: the final definition, with the dropped columns put back.

To send such a column with every row would be simpler. But a later write would then give the subscriber a NULL that nobody wrote, and break its `NOT NULL`.
So if there are writes on both sides of the drop, a row has the column only if it has a value there.

The cost is a second record for a block that writes a table and drops a column. A restore and a reader of past definitions refuse the milliseconds of its commit.

Test: `TestAWriteArrivesWithAColumnThatItsBlockThenDrops`.

## What is left

A stored row does not say under which definition it was written. So with writes on both sides, a NULL from before the drop is left out, and a column whose name another has taken is never sent.
If the table stays, a column that the block itself has added is not put back: the table may be online, and others' rows would get it.
A second check found two more: [3390](3390-what-the-last-check-left.md).
A fix needs a definition for each row. `TestKnownBugAValueDoesNotArriveIfItsColumnIsReplaced` shows one of these.

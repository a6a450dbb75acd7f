# A subscriber skipped an update whose old row lacked a dropped column

Status: current.
Subject: The change feed (bug).

An independent check ran `UPDATE t SET n = v, v = NULL`, `DROP COLUMN v` and an insert in one block, on a table without a key. A PostgreSQL subscriber found no such row, and skipped the update.

With writes on both sides of a drop, a row has the column only if it has a value there ([3351](3351-the-feed-lost-a-value-before-a-drop-column.md)). Only the new row was asked, so the old one lost the value by which it is found.

Now a table without a key keeps the column if the old row has a value.

We had feared that an update after the drop would then send a NULL, and break a subscriber's `NOT NULL` ([3390](3390-what-the-last-check-left.md)). That guess was wrong: such an update keeps the stored value of the dropped column.
In a table with a key, a delete and an insert after the drop do arrive as an update without the value. There the rule stays, and the key finds the row.

There is no cost. Test: `TestAnOldRowWithoutAKeyHasTheColumnThatItsBlockDrops`.

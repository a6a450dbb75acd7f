# The feed has the writes to a table that takes another's name

Status: superseded in part by [4100](4100-the-feed-sends-writes.md).
Subject: The change feed (bug).

An independent check added a column to `n`, filled it, dropped `t` and renamed `n` to `t`, in one block. The feed had none of the column's values. After a swap of two names, it sent a row under the wrong one.

A block's new definitions are taken to hold from before its rows. That was not done for one whose name was still another's, since a past catalog had room for only one object of a name.
So the rows were decoded by the old definition.

A past catalog now keeps every object by its id, which is all that the feed needs, and the exception has gone. Only a query of the past leaves out the later holder of a name.
The rows of a table that takes a dropped one's name therefore come with their transaction, and no longer just after it.
A truncation had kept the table's old name, and would have emptied the subscriber's other table after a swap. It has the new one too.

Unlike in PostgreSQL, a write from before the rename has the new name as well. The feed has each row's outcome, and not its statements.

Test: `TestANameThatPassesOnLosesNoChange`.

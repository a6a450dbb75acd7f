# A rewrite sends no column that its block has dropped

Status: superseded by [4100](4100-the-feed-sends-writes.md).
Subject: The change feed (bug).

An independent check wrote a column, dropped it and rewrote the table in one block. The value never arrived. This is open, and we changed no code for it.

A rewrite arrives as a truncation and all the new rows, and those no longer have the column. So a subscriber has the publisher's rows, with the right value in every column that is left.
If it still has the dropped column, that is NULL or its default in all rows. If it is `NOT NULL` or the key, the subscriber stops with an error until the column is dropped there too.

To store and send the block's earlier writes, as for a `TRUNCATE` ([3340](3340-writes-between-an-alter-and-a-truncate.md)), would not help a subscriber: the truncation that follows removes them.
Only a consumer that keeps every change misses the value. That did not seem worth a change to the commit of every rewrite.

Test: `TestKnownBugAValueDoesNotArriveIfItsColumnIsDroppedInARewrite`.

# A reader of past definitions saw a commit before its record

Status: current.
Subject: The change feed (bug).

A reading of the code found this with [3216](3216-the-feed-lacked-writes-before-a-truncate.md). A block updated a table and truncated it. A superuser who set `past_definitions` and took the present moment, between the block's rows and its install, read the updated rows.

The record that has such a moment refused is written only at the install. The reader found none, and dropped the catalog's reservations, which would have kept it off the table.

It now waits for the reservations that have an object offline, and reads the history after them. That covers any commit whose rows the old definitions would misread.
To refuse at once would also fail readers of much older moments, since a reservation does not say when it began.

The cost is that such a reader waits for that commit, usually for milliseconds, and for as long as it is in doubt after a fault.

Test: `TestAPastSnapshotThatIsTakenDuringACommitHasNoMiddleOfIt`.

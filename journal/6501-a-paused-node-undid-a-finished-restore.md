# A paused node brought deleted rows back, and set a sequence back, after a restore

Status: current.
Subject: Backups, restores and undo (bug).

An independent check paused a node during a restore, killed the restore and ran it again. That succeeded. When the node woke it ran the first run's `COPY`, and hundreds of rows that an increment had deleted were back. In a second case it ran a `setval`, and the sequence repeated values.

The `COPY` relied on the primary key to refuse a second copy, and `setval` on nothing. [6500](6500-go-on-only-when-the-earlier-try-cannot-act.md) has the fix.

Test: `TestNoRequestOfARestoreActsAfterItsEnd`.

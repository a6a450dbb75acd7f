# What the last check of these fixes left

Status: current.
Subject: Fault tests and the checker (bug).

An independent check read the change from 91fec8d8 to bb55cf81, and ran it beside f4fe4ef6. It found no regression that loses data, and three older bugs. It left them open. [3511](3511-an-old-row-lacked-a-dropped-column.md) has since fixed the first and [3510](3510-ddl-stopped-a-chain-of-backups.md) the third; [3512](3512-a-rewrite-sends-no-dropped-column.md) has the second.

| Bug | Cause | Why it stays |
|---|---|---|
| A block runs `UPDATE t SET n = v, v = NULL` on a table without a key, drops `v` and inserts. A subscriber skips the update. | The old row is sent with the columns of the new one, which lacks `v`. | To keep the column if either row has a value would also send a NULL for an update after the drop, and break a subscriber's `NOT NULL`. We did not build that. It needs a definition for each row ([3351](3351-the-feed-lost-a-value-before-a-drop-column.md)). |
| A block writes a column, drops it and rewrites the table. The rows arrive without it. | They are sent as the rewritten table has them. | Not tried |
| A chain's full backup fails beside a `DROP COLUMN`, and so do later runs, until its files are removed. | Not traced | Not tried |

## Its verdicts on changed tests

b8ea8cf7 eases two cases, which had been written for the first form of [3304](3304-one-returned-column-failed-a-block.md)'s rule: that form failed plain traffic. 114d58d2 and the other changes are as strict or stricter.
Earlier checks found none eased of the tests that were changed for 3300 to 3406. The cases that came with 3331 to 3335 have no verdict.

# A backfill overwrote a write that no value showed

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n`, ran a job and copied the table. Another set `v = NULL, n = NULL`, and the block's backfill from the copy replaced that `NULL` ([1345](1345-a-backfill-overwrote-its-new-column.md)).

**The cause.** The commit compared values, because versions would have failed a backfill beside any update. The row did not show whether the writer had assigned `n`.

**The fix** has two parts.

- A write is *tainted* if an earlier read can reach it: through another table, through a column that the block has assigned before a job, or through the client. A tainted update is judged by versions, as a change of an old column is.
  Any other computes each row from its latest version, as a later transaction would.
- An `UPDATE` no longer stores the added columns that its row lacks, beyond the last that it assigns. So if a row still lacks the column, nobody has assigned it, and the backfill may go on.

A job that fills a column writes every row, so its time is judged by the values of the old columns. That time ran until the block went on, a moment after others could write the new column. It now ends with the fill.

**Tests.** `TestABackfillKeepsAWriteThatLeftItsColumnAsItWas`, `TestATaintedBackfillIsJudgedByVersions`, `TestATaintedBackfillKeepsAWriteFromTheEndOfAFill`, and `TestATaintedBackfillGoesOnBesideUpdatesOfOldColumns` for what must still succeed.
About 1,900 random blocks ran beside one write each, and were compared with the same block before and after that write. None failed alone. They found a case of [1401](1401-a-client-brought-a-deleted-row-back.md), and the two limits below.

**The cost.** A tainted backfill now fails, with its earlier part committed, if it changes a row that another has written since the read and that stores the column.
That is any row which was inserted after the column was added, which a job has filled or rewritten, or in which anyone has assigned that column or a later one.
If such a row was written before the block's last job, even by a job of its own, any write to the table between the read and that job fails it. Taint is kept for a whole table until the next commit, and a savepoint does not undo it.

No format has changed: nodes have always had to read such short rows. A node of the last release stores every column, which can only fail a backfill.
An updated row stays short, so an open transaction that has updated it gets 40001 at a conversion of that column, if it has a default, as one always did at the row's first update.

**What was not done.** To fail a block for any write to the table would need no taint, but would fail the ordinary backfill beside ordinary traffic.
The comparison of values stays for backfills that are not tainted, so that no block now commits which failed before.

**Limits.** A backfill that is not tainted may overwrite a write which came before it, if no value shows that write. One that joins a copy passes over a row whose key another has changed, as it does a new row.
What a client learns from a count of rows, an error or a setting is not followed, nor is its choice of a statement that has no values.

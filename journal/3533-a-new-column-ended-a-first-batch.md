# A new column ended the first batch of a COPY

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** a reading of the code for [3402](3402-a-batched-copy-met-a-new-column.md). A `COPY` without a list got 0A000 if a column was added and its first batch had to run again. So did one without batches.

**The cause.** It took its list only from a batch that had committed.

**The fix.** Until then it takes the columns that the client was asked for. After a swap or a rewrite it still fails, with nothing written.

**A wrong guess.** We counted on the check that guards later batches to see a conversion. But a block converts an empty table without a record of it, like a `TRUNCATE`, and the rows went in unconverted. So the first batch went on only in the same primary index, until [3650](3650-a-retried-copy-skipped-a-conversion.md) gave every first batch one rule.

**The test** is `TestACopyWithoutAListGoesOnAfterANewColumnInItsFirstBatch`.

# A batched COPY ended at a new column

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** an independent check. A batched `COPY t FROM STDIN` got 0A000 after another's `ADD COLUMN`, where PostgreSQL's `ALTER TABLE` would have waited.

**The cause.** Each batch is planned anew, and without a list it expected a value for the new column too.

**The fix.** The `COPY` then takes the columns of its earlier batches as its list. Drops, swaps and conversions end it as before. The first attempt had no effect, since the portal read its original text again under the new schema.

**Not covered** was a column that is added before any batch has committed: see [3533](3533-a-new-column-ended-a-first-batch.md).

**The test** is `TestABatchedCopyWithoutAListGoesOnAfterANewColumn`.

# A COPY that ran again skipped a conversion

Status: superseded in part: [4152](4152-a-copy-ends-at-an-unexplained-primary-index.md) replaces its test for a conversion.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** an independent check. After another's `ALTER price TYPE int USING price * 100`, a `COPY` that was under way succeeded and left 700, 7, 7. That broke A1. It took a rewrite that an open transaction cannot follow: with a new key, two in a row, or of an empty table in a block.

**The cause.** The commit got 40001, and the node wrote the saved rows again under the new definition. It compared definitions only once a batch had committed, or in the case of [3533](3533-a-new-column-ended-a-first-batch.md).

**The fix.** A first batch is judged against the plan under which the client was asked for its rows, and 3533's special case is gone. `Table.Converted` counts the changes of type that could alter a value. If it has moved, or a name has passed to another table or column, the `COPY` gets 40001 with nothing written. Later batches use the count where a block has left no record of its rewrite.

**A wrong guess.** We meant to apply the check for later batches as it was. But the catalog could not tell the conversion of an empty table from a `TRUNCATE`, nor a new primary key with a `USING` from one without. Either the rows stayed wrong, or harmless changes failed the `COPY`. Hence the count. It is the table's and not a column's, since a `USING` for a column that is not sent can read one that is.

**The cost.** One more field in format 6. A first batch that must run again also fails after the conversion of a column that it does not send, or if its table was dropped and made again. Old nodes would drop the count, so during an upgrade any new primary index ends such a batch, also that of a `TRUNCATE`. No test covers that case. Until the upgrade ends, later batches still miss a block's conversion of a table that has been emptied.

**The tests** are `TestAFirstBatchThatRunsAgainSkipsNoConversion` and `TestABatchedCopyEndsAfterABlockHasConvertedItsEmptiedTable`. One case of 3533's test now expects 40001 in place of 0A000. A case with a block that updates the table before it converts it hung, rightly: its lock waits for the `COPY`.

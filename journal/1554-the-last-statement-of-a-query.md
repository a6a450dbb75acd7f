# The last statement of a query overwrote a write to its new column

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** One query, without `BEGIN`, added `n`, ran a job and ended with `UPDATE t SET n = 5 WHERE id = 2` or a deletion by key. It committed, and another's `n = 77` from during the job was lost.
And a query that ran a batched `COPY` after the job, and then updated `n`, failed with 2D000 though nobody else wrote.

**The cause.** A job leaves such a block without a transaction, so its next statement could commit by itself. The check of [1550](1550-a-block-watches-the-columns-it-has-added.md) did not see an update that commits at its shard,
and took the batches of a `COPY` for another's commits.

**The fix.** Once a block has committed a column or a table, its last statement commits as any block does. A `COPY` is then batched only if it is the last.

**Tests.** `TestTheLastStatementOfAQueryKeepsAWriteToItsNewColumn` and `TestAQueryReplacesWhatItHasCopiedIntoItsNewColumn`.

**The cost.** That last statement is not retried after a conflict, and a `COPY` in the middle of such a query has the limit of one transaction. No format has changed.

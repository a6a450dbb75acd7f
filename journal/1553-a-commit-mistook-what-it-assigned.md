# A commit before a job took its own backfill for an earlier one

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n`, rewrote or filled the table, ran `UPDATE t SET n = v`, and then a job such as `SET NOT NULL`. It failed if anyone had written the table before the end of that rewrite, even without naming `n`.
With `COMMIT` in place of the last job it passed. So it did before [1550](1550-a-block-watches-the-columns-it-has-added.md).

**The cause.** A commit before a job counted its columns as assigned by the block before it was checked. The `NULL`s that the rewrite had stored then looked like values that might have replaced the block's own.

**The fix.** They count from after the check, so both kinds of commit follow one rule.

**Test.** Two cases of `TestABlockKeepsWhatAnotherHasWrittenToItsNewColumn`.

**The cost.** Such a commit can now overwrite a `NULL` or a default that another had assigned before the rewrite, as the last commit could. That is the open case of 1550.

# A batched COPY commits only itself

Status: current.

**How it showed.** With `ledgerline.copy_batch_rows` set, `DELETE FROM t; COPY t FROM STDIN` failed with 23505 and left the table empty.

**Cause.** The COPY first committed the implicit transaction, so that its batches could commit by themselves.

**Fix.** The setting does not apply once a transaction exists, just as it does not after `BEGIN`. A notice says so.

**Test.** `TestABatchedCopyCommitsNoEarlierStatement`.

**Cost.** Such a COPY is subject to the limit on a transaction's size. Send it as a query of its own.

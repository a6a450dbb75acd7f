# A batched COPY missed a rewrite

Status: superseded in part: [4152](4152-a-copy-ends-at-an-unexplained-primary-index.md) replaces its test for a conversion.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** an independent check. After `USING price * 100` and a second rewrite between two batches, a `COPY` succeeded with rows in two units.

**Cause.** It looked only at the conversions of the table's last rewrite ([2498](2498-copy-beside-a-widening.md)). A rewrite with new keys or a volatile default keeps none.

**Fix.** The `COPY` ends unless the last rewrite began from the primary index of its last batch.
A rewrite that a block makes without a job looks like a `TRUNCATE`, and we first told them apart by the catalog's history. That was needless: such a block waits for the whole `COPY`, as two cases that hung the test showed.

A second check got two units from a swap of columns, which keeps the primary index. The `COPY` now also ends if its table's name, or that of a column which it sends, has passed to another. The test has only the column: a batch that is open when its table is dropped already gets 42P01.

**Cost.** Such rewrites end it even if they have converted nothing that it sends.

Test: `TestABatchedCopyEndsAfterARewriteThatItCannotFollow`.

# A COPY ends at a new primary index that nothing explains

Status: current.
Subject: Migrations and DDL in blocks.

**The problem.** A `COPY` that is under way must not store rows in the old unit after another's `USING price * 100`. To let it outlast a `TRUNCATE`, [3650](3650-a-retried-copy-skipped-a-conversion.md) counted a table's conversions, and had five cases for first and later batches. Old nodes dropped the count, so a conversion was missed during an upgrade and just after it.

**The rule.** Each conversion gives the table a new primary index. A `COPY` goes on across a new one only if the table's record of its last rewrite begins at the index that the `COPY` knows, and converts no column that it sends. That needs nothing which any release lacks.

**The cost.** `TRUNCATE` and a new primary key end a `COPY`, although they may have converted nothing. In exchange, a first batch now outlasts the conversion of a column that it does not send.

**What could not go.** We meant to delete the count. But a node of format 6 still reads it, and hashes it into a table's fingerprint. So the field stays, and rises only until the cluster has reached format 7.

Tests: `TestABatchedCopyEndsAfterARewriteThatItCannotFollow` and `TestAFirstBatchThatRunsAgainSkipsNoConversion`.

# A child missed its parent across a `REINDEX`

Status: current.
Subject: Foreign keys and constraints (bug).

An independent check committed a parent after its unique index had been rebuilt, while a child's `INSERT` or `COPY` was under way. The child got 23503, and a handler then committed without it.

The rule is in [6012](6012-an-absent-key-counts-only-in-a-live-index.md). The test is `TestACheckLooksAgainIfItsIndexWasReplaced`.

The first fix turned the 23503 into 40001 in a block. The new index cannot tell whether the snapshot had another row under that key, so that question goes to the old one.
CI then found that a key which is still being added, together with its index, was taken for one whose index had gone. An orphan's commit tried for ever (`TestADetachedAlterTableDoesAllItsWorkAgain`).

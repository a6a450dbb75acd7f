# A copy without a lock lost writes

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

A reading of the code found that during an upgrade a block could copy a table and then truncate or drop it, and lose a write in between. There are no table locks then. [2805](2805-a-write-after-a-blocks-truncate-was-lost.md) says that such a block goes on as in the last release, but that release gave it 40001, and its check had been removed.
A `SERIALIZABLE` block takes no lock either. Its commit validates the copy, but a writer that was still open then committed into the dropped column.

Where a block discards what it has read and has no lock, the table now goes offline for the commit, and open writers fail afterwards by `Table.CopiedAt`. Both are the last release's, so its nodes take part. Below `SERIALIZABLE`, the gateway then scans for a write since the first read.

The cost is that release's too: statements on the table wait for two scans, and a table that takes longer than a lease period gives 40001 until the upgrade has ended.

Tests: `TestABlockLosesNoWriteDuringAnUpgrade`, and the last case of `TestAWriteComesAfterABlockThatWouldDiscardIt`.

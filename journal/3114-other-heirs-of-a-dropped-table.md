# A write was lost beside other heirs of a dropped table

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

An independent check lost a write beside a block that dropped a table and made a view of its name, or dropped its schema and made both again. [3100](3100-a-blocks-truncate-locks-its-table.md) looked only for a table, in the schema with the old id. Both blocks now lock the old table, at the same cost.

We left two cases without an attempt, and `TestKnownBugABlockIsOvertakenByWhatWouldWaitForIt` shows them. After the single query `DROP; CREATE; BEGIN`, the `BEGIN` itself would have to wait for a lock, and could fail. An open `UPDATE SET d = DEFAULT` commits a replaced default: a row does not say where its value came from, so a check by value would fail plain updates. [3364](3364-an-update-kept-a-replaced-default.md) has since fixed that one.

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`.

# A BEGIN after a DROP and a CREATE kept no writer out

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

An independent check sent `DROP TABLE t; CREATE TABLE t (...); BEGIN` as one query. Another client's insert was confirmed, and went with the old table at the `COMMIT`.

A query without `BEGIN` takes no lock for that, since it ends before its client knows of either statement. The `BEGIN` made that untrue. It now takes the locks that the DDL would have taken after it.

[3114](3114-other-heirs-of-a-dropped-table.md) had left this because such a `BEGIN` can wait and fail. If it fails, the query is rolled back and no block is open, as in PostgreSQL when the `DROP` times out.

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`.

# A client brought a deleted row back under another key

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block altered a table, and its client read the rows. Another deleted one, and the client's `INSERT ... VALUES` brought it back under a new primary key ([1350](1350-a-refill-brought-a-deleted-row-back.md)).
We found two more ways. At `REPEATABLE READ` even an `INSERT ... SELECT` did so. And if another only changed a row's unique value, a refill with `ON CONFLICT` added the row again as it had been.

**The cause.** Such an insert looked like a seed. A block with one snapshot was not checked, though only its updates and deletions conflict by themselves. The check passed over updated rows.

**The fix.** Once the client has been sent rows, by the block's read of a table or by any later one, every insert into that table is [tainted](1400-judge-tainted-writes-by-versions.md), as one that reads a table is.
At every isolation level, the block then commits only if each row of its first read still has the same version. A seed whose client has seen nothing is as before.

**Tests.** `TestAClientBringsNoDeletedRowBackUnderAnotherKey`, `TestNoReadLetsAClientBringADeletedRowBack` and `TestARefillDoesNotDuplicateARenamedRow`.

**The cost.** A block that alters a table, reads it and makes a tainted insert, as an ORM's "get or create" does, scans it twice at its commit. It fails with 40001 or 2D000 beside any update or deletion there since the read,
and beside an insert that it has then read, or that came before its last job. With no writer at all, it gets 72000 if the read came more than `--retention` before its first DDL. No format has changed.

# Count every read as a migration's copy

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** An independent check of [710](710-a-migration-loses-no-write.md) lost an acknowledged write in three more ways. A block copied a column with an `UPDATE` by key, or with `ON CONFLICT DO UPDATE`, and dropped the original.
Or it copied a table, another transaction replaced that table, and the block dropped the new one.

**The cause.** Only scans counted as reads, and those two statements get their row with its lock. A read was remembered by the table's id, and `DROP TABLE` goes by name.

**The fix.** Both statements note their read. DDL gets 40001 if it discards a table that has taken the name of one which the transaction has read (`checkReplaced`).

**Test.** `TestBlocksWithDDL`: "an update by key", "an upsert" and "a replaced table".

**The cost.** Such blocks get 40001 as the others do.

# Keep the history of a copy that comes before its DDL

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A `READ COMMITTED` block copied a table into one that existed already, went on for longer than `--retention`, and dropped the original. Its `COMMIT` got 72000 at every try, though nobody else wrote.

**The cause.** [710](710-a-migration-loses-no-write.md) validates from the first read, but held garbage collection back only from the first DDL.

**The fix.** It is also held from the first statement that writes several rows.

**Test.** `TestACopyHoldsGarbageCollectionBackBeforeItsDDL`.

**The cost.** Such a block holds garbage collection back until it ends, as a `REPEATABLE READ` one does.
A block that only reads, or writes row by row, for that long before its first DDL still gets 72000, with nothing lost. It can run some of its DDL first. To cover it, every idle block would have to hold garbage collection back.

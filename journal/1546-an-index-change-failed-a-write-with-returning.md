# An index change failed a write with RETURNING

Status: current. It corrects [journal 1544](1544-a-write-returned-forbidden-rows.md), and comes from an independent check of it.

**How it showed.** A `READ COMMITTED` block was older than a `CREATE UNIQUE INDEX` or a `REINDEX`. Its write with `RETURNING` waited for another transaction, which gave up the value that the write wanted.
The write then got 40001, on data that never had a duplicate. That broke E5. With 16 clients, half of them on one row, it struck 32 times beside 1,214 commits. `4942465` had none.

**The cause.** The check of the returned rows shares its code with the check before a read. That one refuses a value that was given up since the snapshot, because the read could still show its former row.
A write returns only its own rows.

**The fix.** The check of the returned rows looks only at the present, as a write's check of an older index does.

**The tests.** `TestAnIndexChangeFailsNoWriteThatReturnsAFreedValue` fails in all six cases without the fix. The same load then had no error during 144 index changes, and during rewrites only those of `4942465`.

**The cost.** None.

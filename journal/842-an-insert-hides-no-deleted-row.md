# An insert hides no deleted row from its snapshot

Status: current.

**How it showed.** At `REPEATABLE READ`, a transaction inserted a primary key that another had deleted since the snapshot. Its later statements no longer saw the deleted row. PostgreSQL shows both.

**The cause.** A transaction's writes are laid over its snapshot by primary key.

**The fix.** If a key's lock shows a deletion after the snapshot, the statement reads the key at the snapshot, and gets 40001 if a row is there. That serves `INSERT`, `COPY`, `ON CONFLICT` and an `UPDATE` of the key alike.
A unique value that was freed hides nothing: scans, joins and subqueries return both rows, as in PostgreSQL.

**The test.** `TestAnInsertHidesNoDeletedRowFromItsSnapshot`.

**The cost.** A retry where PostgreSQL needs none, and one more read when a key was deleted after the snapshot.

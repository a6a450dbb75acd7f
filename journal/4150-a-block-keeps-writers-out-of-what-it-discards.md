# A block keeps writers out of what it drops, empties or renames

Status: current.
Subject: Migrations and DDL in blocks.

**The problem.** Two kinds of write were lost beside a migration, and a dozen entries, from [3100](3100-a-blocks-truncate-locks-its-table.md) to [3306](3306-a-look-passed-for-a-copy.md), had each closed one form.

- A write between a block's `DROP` and its `CREATE` or `ADD` of the same name went with the old table or column. PostgreSQL makes it wait, and gives it to the new one.
- A write between a block's copy of a table and its lock was in neither place once the block had dropped the table. PostgreSQL loses that write too. Our check tried to tell a copy from a look, and a renewed copy from a stale one. The node cannot see which value goes where, so a catch-up by an anti-join passed for a new copy, and a copy in the client for none.

**The rule.** After each DDL statement that is not its whole transaction, the private schema says what has been dropped, emptied or renamed, and the block locks that. If it had read the table before the lock, and another has written it since, it gets 40001.

| What is discarded | The lock | Why no weaker or stronger |
|---|---|---|
| A column | `SHARE ROW EXCLUSIVE`, narrowed to those columns | A lock on the table would stop all writers during the block's later builds: 0.27 s for 500,000 rows in [3302](3302-a-write-between-a-drop-and-a-create.md), and it grows with the table. |
| A table | `SHARE ROW EXCLUSIVE`, on it alone | PostgreSQL's locks would wait for every open reader, and hold up the parents of a dropped child (0.24 s there). |
| Either, after the block has used the rows | `ACCESS EXCLUSIVE` | A write of any column can outdate a copy. |

3302 had weighed a lock on the whole table against a scan at the name's return, and kept neither. What it lacked was a lock on columns. A write's lock now has the columns that it assigns, computed with its plan, and two narrowed locks conflict only if they share one.

**Choices within the rule.**

- *The set of columns is a string of bits.* A word of 64 bits would make columns share a bit in a wide table, or one with many dropped columns, and writes would wait for a column that they do not name.
- *A default is no assignment.* Otherwise every insert would wait beside the drop of a column with a default, which is the usual last step of retiring one. Such an insert comes before the block.
- *A `BEFORE` row trigger assigns every column,* since the plan cannot see into it.
- *A write that only reads a dropped column does not wait.* It comes before the block, and nothing that it wrote is discarded.
- *To open a scan is no read.* Tools probe a table with `LIMIT 0` or `WHERE 1 = 0`, which tells them nothing of its rows. That is the one distinction left, and it needs no guess.
- *We kept the hash of the rows after the block's own fill.* Without it, a block that reads a table, adds a serial column and drops another would get 40001 on an idle database, at every try.
- *`SERIALIZABLE` locks like the other levels.* So the second mechanism, which took the table offline and checked at the commit point ([3102](3102-a-copy-without-a-lock.md)), is gone.

**What the first design missed.** It checked only at the statement that discards. But a cursor that was declared before it can be fetched after it, and at `REPEATABLE READ` a block can lock, rename, and only then read at its older snapshot. So the same check runs before the commit, where it usually finds nothing to do.
It also went by the locks that DDL makes due, and the rename of a schema makes none. The check therefore goes by what the block has read.

**The cost.**

- Such a statement waits for open writers, also in a query of several statements without `BEGIN`. Promise A5 says so now.
- A block that only looked at a busy table gets 40001 when it drops a column, and so does one whose read is older than the retention. It must begin with `LOCK TABLE`.
- A weak lock must be raised if the block goes on to work on rows. A transaction that has read the table and waits to write it is then in a deadlock, and gets 40P01. That is why `TRUNCATE`, which is nearly always followed by a refill, keeps its strong lock. After a drop or a rename, such a writer was about to fail anyway unless the name returns.
- Nodes of format 6 know no columns, so until the upgrade ends every lock is on its whole table.

**The test.** `TestEachShortBlockKeepsWritersOutOfWhatItDiscards` runs every block of up to three statements, out of eleven, that discards something, with a random write in each gap. A small model says which writes must wait.
PostgreSQL cannot be the oracle for the very same schedule, since it makes every write wait at any `ALTER TABLE`. So it runs the writes that did not wait before the block, and the others in their gaps. Rows and errors must then be the same.
Of its 333 blocks, 123 end with other rows or errors than PostgreSQL's on the last release.
`TestAWriteComesAfterABlockThatWouldDiscardIt` has the longer blocks, savepoints, cursors and triggers.

# A block read rows that a newer constraint forbids

Status: current. It fixes the second bug of [journal 1395](1395-breaking-the-check-of-a-blocks-reads.md).

**How it showed.** A block inserted a value that another row had, a unique index was built, and the block read both rows. The other row could also come after the build, a `REINDEX` or a rewrite, since the block had no lock in the new index.
In the same way it read a row that violated a new `CHECK`, `NOT NULL` or foreign key.

**The cause.** No schema change waits for an open transaction, and only the commit enforced what the block's statements had not known.

**The fix.** A block remembers the definition under which its rows of each table were last checked. A statement that reads them under another checks them first, and fails with the error that the commit would give.
It locks their values in each new unique index, so once is enough. A rollback to a savepoint forgets the later checks.
A statement that only updates or deletes one row by its key is not checked. So a block can still put its row right, and commit.

A foreign key concerns two tables, and its actions write. So it is checked before a statement that reads its child starts, as `SET CONSTRAINTS` would check it. Since [journal 1543](1543-a-query-ran-a-newer-cascade.md), that fails if an action is due. A key that is deferred or `NOT VALID` allows orphans, and is left to the commit.

**The planner** drops no `DISTINCT` and no join for a constraint, and stops at no first row. It uses uniqueness only to choose a path. It does use `NOT NULL` to choose an order, which the check now covers.

**The tests.** Those of `test/txn/newer_constraint_test.go` fail without the fix. The first has the known bug's workload. Its query now gets 23505, and after a savepoint so does its commit.

**The cost.** A block reads its rows of a table again after each change to its constraints, and locks their values in a new unique index. So that one query can wait for a lock, or deadlock, as the commit could before.
It gets 40001 if another has given up one of those values since its snapshot. A block that would have found its violation with a query, and put it right, now fails at that query.

# A second look at foreign keys, and at DDL beside jobs

Status: current.
Subject: Migrations and DDL in blocks.

An independent check read the row locks, the foreign keys and their changes of type, and then ran three random programs. PostgreSQL 15 was the judge.

| Program | What it checks |
|---|---|
| One session, random DDL and writes in blocks with savepoints, on both databases | The same errors, rows and constraints |
| Three sessions, interleaved at random, with a job held at a fault point, alone, detached or in a block; 10 s of retention | No orphan under a valid key, no internal error, no hang |
| Children that copy a token from their parent, beside replacements of the parents, rebuilds, rewrites and killed nodes | Each child has its parent's token |

The third found the worst, because a search for orphans cannot see a missed cascade whose key has been taken again.

## What held

**A child missed a cascade after a rewrite of its parent.** A block has replaced a parent, and holds its lock in the old primary index. Whoever locks that row in the new index is to take the old lock too, at the start of its commit.
But a statement by itself, and a deferred key, lock the parent of a unique index *during* the commit, which was too late. The holder's look at the marks covers only the primary key. The commit now takes the old locks for whatever its own
recovery has locked. To have the holder read the marks of every unique index was the other way. It would need the old values of rows that are only locked, and marks do not outlast a `REINDEX`.
We first blamed a rewrite of the child's table, which ended at the moment of the wrong row. That had only delayed the parent's commit.

**A child went to the row that had replaced its parent, after a `REINDEX`.** The check skipped every row that was older than the index, since a build's copies are newer than their rows. That is so for the entries, but not for the rows.
To give 40001 whenever the index is too new would fail children for a mere update of their parent, so the row is read at the snapshot by its primary key.
Two such cases stay, and the manual now says so: a rewrite has erased the row's history, and a lone child of a primary key reads no row. PostgreSQL gives the same answer in both.

**`DROP INDEX ... CASCADE` of a spare index still dropped a key.** "The oldest index" was the one with the least id. But `CREATE TABLE` and blocks draw ids from a second counter, above 16 million, so any later `CREATE INDEX` counted as older.
A table's list of indexes is in order of age, now that a `REINDEX` keeps an index's place. Only a later primary key is out of order, and the indexes that precede it are marked. A stamp on every index would have had to be set in five places.

**One expression on both sides of a self-reference made an orphan.** Equal values stay equal, but `coalesce(up, 0)` gives a root a parent to need, and `nullif` breaks `MATCH FULL`. The shortcut now requires that NULL stays NULL, and a key on which a new NULL is harmless.

**A detached statement and a block hung for good.** The statement held its table lock and waited for the block's job, where no search for deadlocks looks. We first gave the lock table a kind for lone DDL, so that a detached statement could wait for
a block and not for a job (the commit "have a detached statement wait for a block's DDL in the lock table"). It missed the other statements that wait for a staged table, and hid the waits through a job from the search. Every such wait now goes through the table's queue instead.

**After a lock wait, an `EXISTS` with `DISTINCT` or `GROUP BY` turned to another row.** It was the one difference among 25 forms of subquery. PostgreSQL drops both clauses there, and now so do we.

## Three values

- **A cursor with parameters kept its old types** across a change of type, and so read a time in the wrong zone. It now infers them again, like any statement.
- **`'now'` in a view** is spelled out when the view is made. An older view does not know when that was, and stays as it is.
- **A column's `COLLATE "C"`** was accepted and forgotten. To refuse it would stop real schemas from loading, and a collation in the type would reach every comparison of types. So a column records it, and the binder passes it from column to column.
  `lower`, `upper` and `ILIKE` become `translate`, as they did for a written `COLLATE`, so no stored function is new. A regular expression has no such form, and is refused only if its pattern could tell the difference: `~* 'abc'` cannot.

## What did not hold

These were judged by reading. An early release cannot hand on a lock `FOR UPDATE`, since only plain updates take a lock early. A pushed-down deletion obeys a sharer, and counts as a grant for the next leader.
A new leader does not vouch for a `FOR UPDATE` that a child has passed. The second program found no orphan, whether a parent was retyped while a key was being added to it, or a key was added in a staged block.

After the fixes, the first program ran 350 seeds, and the second 700. The only other answer was in the order of two keys on the same columns: our actions all run before `NO ACTION` is checked. The second gave two `72000`, to DDL in a block whose snapshot was older than a replacement of its table.
The third ran for eight minutes, with 326 changes, 6 splits and 6 kills. Nine children had another parent's token, and all were lone children of a primary key. The two that were timed had ended after the replacement's commit.

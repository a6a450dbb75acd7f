# DDL makes a lock due, and the block's next statement on rows takes it

Status: current.
Subject: Migrations and DDL in blocks.

## The problem

Migrations are written for PostgreSQL, where their first `ALTER TABLE` keeps writers out until they end. A backfill or a copy relies on that without saying so.
But an index change must block no write here, also when a tool sends it between `BEGIN` and `COMMIT`, with its own bookkeeping beside it.
Besides, two changes to one table got 55006 or 40001, and a migration could fail a running `pg_dump`. Tools retry none of that.

## The rule

DDL takes PostgreSQL's lock in a weaker kind, *due*, which keeps out other DDL and `LOCK TABLE` but no statement on rows. The block's first such statement after DDL takes all due locks in full.
Writes that land before then come before the rest of the block. Above READ COMMITTED that needs a snapshot from after the locks; if there is an earlier one, the table is scanned twice, and any write since gives 40001.

Two kinds of statement do not count: reads of the catalogs, and a write of one row that involves no table with a due lock. Alembic updates `alembic_version` by its key,
Django inserts one row with `RETURNING`, and Rails inserts one or deletes it by its key. golang-migrate truncates its own table and inserts into it, and so locks only that.
A deletion by key is not exempt if a foreign key could cascade, since that may be any number of rows.

## What was considered

- **Due locks as a list in the session, and nothing else.** Two blocks would then both alter a table, both ask for the full lock, and deadlock where PostgreSQL has the second wait.
  As a real lock, the due one gives the waiting between changes and for `pg_dump` with no further code.
- **PostgreSQL's conflicts between due locks.** `SHARE` lets two blocks index one table at once. But a block's hidden job occupies its table, so the second waited where no search for deadlocks could see it.
  Now any two conflict, except two index changes that are each a transaction, which share a scan as before.
- **A detached statement as any other.** A test hung: it must return at once, and its job waits in its place. It now waits only for `LOCK TABLE` and for locks that have been taken.
  Its job holds no lock, since no session would release it. Other changes get 55006 then, which also names a paused job that they would wait for without end.
- **A record in etcd for each of `pg_dump`'s locks.** That is a write for each table, and the advisory locks' limit of 1,024 for a session.
  Instead a transaction announces once that it has such locks. DDL asks only the nodes of those transactions, so usually none: it adds 2 ms to a statement.
- **Asking every node for each DDL statement, and skipping a silent one.** A stall of 300 ms would have let DDL pass a `LOCK TABLE` unnoticed. To wait for it instead would have made DDL depend on every link between nodes.
- **Taking a foreign key's locks when a row needs them,** as PostgreSQL does. After such a wait the statement's plan may be out of date, half way through its rows.
  They are taken from the plan before it starts, so an insert with a NULL key waits for a locked parent where PostgreSQL's would not.

28 statements were each run before and after each of the eight modes, here and on PostgreSQL 15. All 448 outcomes agree.

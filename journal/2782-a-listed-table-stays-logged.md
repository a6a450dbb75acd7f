# A table that a publication lists stays logged

Status: current.
Subject: The change feed (bug).

**Found by** an independent check. After `SET UNLOGGED`, a listed table's changes stopped without a word.

**Cause.** Publications are not in the catalog, and `ALTER TABLE` did not ask for them.

**Fix.** It does, and gets PostgreSQL's 55000. That leaves a race, since the table can be added to a publication before the `ALTER` commits.
An unlogged table's rows are as durable as any here, so the feed now sends a listed table in either case. That needs no lock between the two.

**Cost.** One read of etcd for each `SET UNLOGGED`.

Test: `TestAListedTableCannotBecomeUnlogged`.

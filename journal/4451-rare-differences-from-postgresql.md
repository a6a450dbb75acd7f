# Rare differences from PostgreSQL, and other cases that the manual leaves out

Status: current.
Subject: SQL, values and keys.

The manual gives the rules ([4450](4450-a-manual-of-rules.md)). These cases held when they were taken out of it, at format 7. Whoever changes one corrects it here.
A *block* is a transaction from `BEGIN` to its end, or a query of several statements.

## Schemas, tables and views

- `DROP ... IF EXISTS` of an extension or a policy succeeds. `DROP EXTENSION ... CASCADE` drops no dependents, and `COMMENT ON` keeps nothing for an extension.
- An extension counts as being in `public`, but its names are found under any `search_path`. `pg_stat_statements` works without `CREATE EXTENSION`.
- If one transaction drops a schema and another makes something in it, the second to commit gets 40001.
- A view that joins two tables of the same name must give one an alias. An error has no field for its table's schema.
- After a restore, the database `ledgerline` has a schema `public`, even if it had none.
- There is no temporary type. A read-only transaction cannot write a temporary table, and no lasting default may use a temporary sequence. The temporary tables of a dead node stay until it is back or removed.
- An enum cannot have the name of an index, view or sequence. `DROP TYPE ... CASCADE` drops columns and views, but no primary key, and no expression on other columns.
- A sequence gets a new OID when it leaves its serial column, or restarts in it. `currval` is undefined after a restart. Under `CACHE`, `last_value` may be ahead of the values drawn.
- A new view cannot name, in a `regclass`, an index that is being built or dropped (55006). `pg_get_viewdef` prints one line. An index on a materialized view's `regclass` serves no condition.
- Readers wait for the commit of a `REFRESH`, with or without `CONCURRENTLY`.
- The functions on JSON are `to_json`, `row_to_json`, `array_to_json`, `jsonb_set`, `jsonb_insert` and `jsonb_pretty`, and after `json_` or `jsonb_`: `build_object`, `build_array`, `object`,
  `extract_path[_text]`, `typeof`, `array_length`, `strip_nulls`, `array_elements[_text]`, `each[_text]`, `object_keys`, `to_record[set]`, `agg` and `object_agg`.

## Foreign keys

- A transaction that was open while a key was added, and reads the children before it commits, gets 23503 for an orphan, or 40001 if an action is due.
- A key that comes without a scan, as in `CREATE TABLE`, makes deletions from its parent wait for milliseconds, or up to a lease period if a node has just died.
- A child gets 40001 if its snapshot has another parent under the same key. It refers to the new parent if the parent's table has been rewritten since, or if it is a lone statement that refers to a primary key and has not waited.
- A block that has added a child gets 40001 if a rewrite gives the parents new primary keys, or if its parent has been changed since a rewrite.
- Under a `NOT VALID` key, an old orphan can change its primary key, except during `VALIDATE CONSTRAINT`.
- Trailing blanks count in a `text` column that refers to a `char(n)`. `SET DEFAULT` of a serial column gets 0A000.
- One statement may convert both sides of a table's key to itself, in any one way.

## Indexes and plans

- A cancelled build gives 40003 if its rollback is not certain within a minute. A drop that is paused goes on until no node reads the index.
- A duplicate that is written during a unique build and removed again may still fail the build.
- `CREATE INDEX IF NOT EXISTS` waits for a build or drop of that name. It gets 55006 with `ledgerline.detach`, or during an `ALTER TABLE` of the table if its transaction has locked rows.
- `REINDEX` builds `name_ccnew`, and gives it the old index's name and constraint. `DROP INDEX` warns if the index is visible and was read in the last ten minutes. The `_pattern_ops` classes change nothing.
- A commit under a deferred `UNIQUE` constraint waits for whoever has locked the row that has its value.
- A scan that is routed by range asks the shards of eight buckets, then 15 more, then 64, then all. A shard holds at most twice the mean, unless a few buckets have much of the table; a build spreads up to 64 such buckets further.
  The first write to a new bucket costs a commit of its own. At `SERIALIZABLE`, a writer that has scanned past the last entry is validated on every shard.
- The arms of an `OR` get no indexes of their own on the table that a statement changes or locks. A scan under `FOR UPDATE` does not fall back on the safe plan.
  A path that has cost over twice its estimate is not used for those values, on that node, for ten minutes.
- A condition above `EXCEPT`, or above an `INTERSECT` of a type such as `numeric`, narrows no scan. `NOT MATERIALIZED` has no effect on a CTE that is read twice.
- An ordered scan needs a row of each shard in memory at once, or gets 54000.
- The advice passes over tables of under 1,000 rows, statements of over 16 KB, and cursors.

## Queries

- If a column changes type between a Parse and an Execute of one transaction, the statement takes the new type. It gets 40001 if an argument was sent in binary, or a `COPY` has read its data.
- After an error in a `FETCH`, the cursor can only be closed (55000). A cursor's condition keeps the time zone of its first row. There is no Execute message for a cursor, and no `FETCH` from the portal of a write that has not run.
- A condition guards a function of your own only if it comes first. A function in a view's column runs for each use and each joined row, unless the view ends with `OFFSET 0`.
- A view's column with a subquery or a function of your own, or a column of a `WITH` query that is read twice, may be computed first. It can then fail on a row that an outer `CASE` or join would skip.
- A whole row is a value only in JSON and in calls of functions. `FULL JOIN` takes any condition.

## Transactions and locks

- A write outside a block has committed before its `RETURNING` rows are sent.
- If an index that a `SERIALIZABLE` writer has read is dropped, its `COMMIT` scans the table.
- Under `READ COMMITTED`, a statement locks a row that has taken a chosen row's primary key, though it skips that row. After a wait, `EXISTS` holds if any inner row matches both versions; PostgreSQL tries only the first that it found.
- After a wait, a `LATERAL` subquery is computed again, unless it aggregates, sorts, limits, is a set operation, or reads the row in an outer join's condition or beside an `EXISTS`.
  A `LATERAL` `UNION ALL` does run again, and each row gives way to the new row in its place. PostgreSQL repeats the first new row.
- An `UPDATE` of a key holds its row `FOR NO KEY UPDATE` while it waits for the key's sharers, so it deadlocks with a sharer that then updates the row.
- An insert in a block, or with `ON CONFLICT`, waits for a `FOR SHARE` lock on the row that it meets.
- Row locks move with a transferred leadership, up to 8 MB of keys a shard. They are lost when the leader is silent for 0.3 s. The lock on a new key or a unique value is lost in a rewrite too.
  After a lost lock, a statement gets 40001 before the `COMMIT` if it would show a part of another transaction's change.
- At an old snapshot a newer table is empty, unless over 1,024 names have been dropped since.
- A `lock_timeout` of a second or more may be exceeded by 200 ms. Once a commit has been under way for a second, a locking scan can get 55P03 for any row of that commit, whatever its filter.
- A deadlock's victim is a reader or a writer rather than `LOCK TABLE` or DDL. After 40003, a transaction's table locks stay for up to a lease period.
- A statement locks the other tables of its foreign keys before it starts. It fails at once if it names a column or a table that the lock's holder has yet to commit.
- A detached job holds no lock. If it drops, renames, truncates or rewrites a table that a transaction has locked, that transaction gets 40001.
- In `pg_locks`, DDL's weaker lock has the `locktype` `definition`. The four row modes show as `AccessShareLock`, `RowShareLock`, `ExclusiveLock` and `AccessExclusiveLock`.
  A session that waits for a job shows a shared advisory lock on 2610, which conflicts with no client's. `pg_blocking_pids` names only the holder.
- Above the rate for notifications, a commit waits up to 5 s, and its notifications follow later. Without etcd it fails with 57P03 after 15 s. When too many wait, `NOTIFY` or the listener gets 54000.
  A new listener may get notifications from just before its `LISTEN`.

## Values and catalogs

- Under `COLLATE "C"`, `lower`, `upper`, `ILIKE` and regular expressions know only ASCII's letters, and `initcap` gets 0A000. A column from before format 6 has the default collation, and a view from then reads `'now'` at each execution.
- `IntervalStyle` does not reach stored expressions. Under `iso_8601`, a JSON aggregate of `DISTINCT` intervals gets 0A000.
- `substring(x SIMILAR p ESCAPE e)` needs a cast if `p` and `e` could be a position and a length.
- A float is printed with the fewest digits that read back the same: `50331648::float4` is `5.033165e+07`. Of 60,000 random expressions, 163 differed in whether or how they failed ([19](019-check-expressions-against-postgresql.md)).
- Two bugs of PostgreSQL 15 are not copied: `right(s, -2147483648)` is empty, and `'1:30 1.5 day'` is `1 day 13:30:00`. `crc32c` is PostgreSQL 18's, and takes text too.
- The catalogs leave out the schema `ledgerline`, and tables' row types. ACLs are `text[]`. No column may be a `"char"` or a vector. `pg_indexes` and `pg_tables` list only your own tables.
- A constraint other than a foreign key gets a new OID from a rename. A table without a primary key has a hidden column, which can show as a dropped one. `DEFAULT 0` of a `numeric(10,2)` prints as `0.00`.
- `pg_stat_user_tables` leaves out the work of foreign keys. In `pg_stat_progress_create_index`, `pid` is the job's id.
- Each statement sees the newest catalogs. Only a superuser's read-only transaction above `READ COMMITTED`, such as `pg_dump`'s, keeps those of its snapshot.
- A dump also fails if a detached job drops or rewrites a table, or an enum's label is renamed. At an imported snapshot, as in `pg_dump --jobs`, a table gives 72000 if a column has since been renamed, dropped, or given or denied a time zone.

## Schema changes

- `DEFERRABLE` with `USING INDEX` gets 0A000. A column with a volatile default that was rolled back counts toward the limit on columns.
- A `USING` with `exp`, `power` or the like gets 55000 if the nodes' processors compute those differently, for an indexed column or in a block.
- A constant default is converted from what was written. If an earlier release or a restore has set it, it is converted from its value.
- A row meets a new check on `now()` if it does so at the time of the change, or when it is written or scanned.
- An open insert gets 40001 if one change has added a column, and another has dropped a column in which the row has a value. An `UPDATE` that follows a change does not see rows that are yet to commit.
- A `SERIALIZABLE` transaction that has written anything gets 40001 if a name that it has used has changed its meaning.
- An open transaction that has written or locked rows gets 40001 if their schema is renamed, or if another has updated one of the rows since a rewrite. A rewrite in a block, a new primary key and two rewrites in a row count as conversions.
- A row lock from before a rewrite keeps nobody out until its transaction's next statement. If another transaction locks the row meanwhile, one of the two gets 40P01.
- A `COPY FROM` also ends if the name of its table or of a column passes to another.
- `CREATE TABLE AS` is both DDL and work on rows. DDL that `IF [NOT] EXISTS` skips counts as DDL, if it names a table that PostgreSQL would lock. `ROLLBACK TO` keeps the locks of earlier DDL.
- A block of DDL alone also takes its locks for a foreign key with a table that it rewrites, and for a volatile default after a savepoint or a snapshot. If a node has just died, a lock waits for up to a lease period.
- A block locks a sequence at once if it says `RESTART` for it, or gives an identity to a column that had one or was a serial. After it has reversed a sequence or made it `CYCLE` without a `RESTART`, a draw gets 0A000.
- Above `READ COMMITTED`, if a block uses a table that it has rewritten since its snapshot, all the rows count toward its size.
- A block that has altered a table as an empty one may get 40001 if another transaction inserts into it.
- A block's rows can be seen a moment before its new tables, columns and constraints. A statement that names one of those waits for it.
- A transaction that has used a table, and then waits to write what a block has dropped or renamed, gets 40P01 if that block goes on to lock more of the table.

## Functions and triggers

- A role that owns a `SECURITY DEFINER` function cannot be dropped. After `SET TRANSACTION SNAPSHOT`, such a function gives 72000 to all but its owner and superusers.
- `REFRESH` runs as the view's owner if the view calls a function, or if no superuser has made it. Those functions can leave nothing in the session, and cannot read that view.
- A `RETURN` body keeps the functions that it was made with. A dump has it as a string if it calls no function of yours, or needs itself. The comment `-- ledgerline: calls ...` then keeps it from calling other overloads.
- A function cannot cascade a `DROP` to a constraint of a table that its caller writes. A function in an argument of `EXECUTE` cannot write if the statement reads a table or calls a function.
- `RETURN QUERY` converts its columns as an assignment would. A parameter's default cannot call its own routine.
- A loop in a `DO` or `CALL` outside a block fetches one row at a time.
- A handler catches the 40001 of a concurrent update, as in PostgreSQL. `OTHERS` catches a limit that is bad input to PostgreSQL too, such as `chr(0)`.
  Any error becomes 40001 once another transaction has changed the bodies, columns or triggers that the call has used. So does the loss of a new column's value in a variable.
- A table stores a row as text. A row in a field of a `record` variable cannot be assigned by itself. A whole row from the nullable side of an outer join must be that of a table with a `NOT NULL` column. Write `f(t)`, and not `t.f`.
- While an index or a `CHECK` calls a function, an overload that its body would call from then on gets 2BP01. An argument there cannot have a `COLLATE`. Whoever adds or computes the index needs `EXECUTE`, even if there is no row.
- A default's function takes only plain values. `USING` takes any function if the table is empty.
- `tsvector_update_trigger` and `suppress_redundant_updates_trigger` are built in. A node does not run a statement again once a function has sent a notice.
- An array that begins at 0 cannot be cast to another array, except for `ANY`, `ALL` or `unnest`. If the values decide where it begins, as in `coalesce(NEW.tags, TG_ARGV)`, it cannot be subscripted or printed.
- A `BEFORE` trigger that a foreign key's action fires runs as its table's owner. If an action first meets a child at the commit, and the child's table has a trigger, the transaction gets 40001.

## Operations

- A node exits if another answers at the address that it advertises. It refuses a directory with foreign files, or with data but no `identity.json`.
- Under 1 GB of `--memory`, a node runs fewer threads ([1832](1832-few-threads-for-a-small-node.md)). Under about 256 MB, or if its worker gets no CPU for 3 s, it builds indexes in its own process.
- A drain is refused if fewer live nodes would be left than a shard has copies. Nodes swap replicas when their bytes differ by a fifth of the mean and by 256 MB. A zone gets at most twice its share.
- About 6 s after a zone's loss, a crash no longer waits for the lost peers ([2121](2121-shun-a-silent-peer.md)); `ledgerline_replica_excused` counts those shards. A shard whose range is an eighth of the mean does not split by itself, and a split fails at a shard's third rollback.
- In an undone table, a column becomes text if its enum has lost a label. After lost writes, or a run against a copy of the cluster, the next incremental run is a full backup. If the last manifest is lost, `verify` fails, and so does a restore without `--at`.
- These serve `backup` and `restore`: the settings `ledgerline.copy_shard`, `copy_paced`, `unseen_routines`, `implied_extensions` and `wide_rows`, and the functions of the schema `ledgerline` that the manual does not list.
- Of `--memory` less 56 MB, statements may use 30% and protocol messages 14%. Transactions may keep 25% in versions of the catalog, 12.5% in their own DDL's copies, and 4% in what they have read at `SERIALIZABLE`.
  Prepared statements, portals and notifications have 8% of `--memory`, and statements on wide rows take turns with 16%.

# A block's jobs stay hidden until its commit

Status: current.
Subject: Migrations and DDL in blocks.

## The problem

A statement that had to visit the rows of a shared table first committed its block, and then ran as a job. So a block that failed
stayed half done, and answered `ROLLBACK` with 2D000. And since nothing locked a table, the block tried to work out at its commit whose
writes it had harmed. That analysis had grown to 1,476 lines over a dozen journal entries, each of which found another way for a
client to learn of a row. It could not end: what a client does with an answer cannot be seen.

An independent check runs 20 shapes of migration beside writers, on 200 and on 50,000 rows. PostgreSQL 15 passes all 40 cases. Of the
32 that it first had, we passed 2. One shape committed and lost acknowledged writes.

## The options

1. **Pull the table into the transaction.** A block could already alter a table whose rows are all its own. Reading every stored row into
   its buffer would have taken about 50 lines. But it needs a lock for every `CREATE INDEX` in a block, which is how most drivers send
   one, and it ends at 64 MB. Not built.
2. **Put all work off to the `COMMIT`.** Nothing is held between statements, so a lost session needs no thought. But the error of a unique
   index would come from the wrong statement, where no savepoint helps, and a later statement could not read a converted column. A trial job
   for each statement would fix the first and double the cost. Not built.
3. **A job for everything, told which rows to ignore.** "Backfill, then `SET NOT NULL`" must not see the rows that the block has replaced.
   Every scanner, side log and duplicate search would need the block's set of keys, and savepoints would have to change that set. Not built.
4. **A job while the block has not written the table; the block itself once it has.** Chosen. Each half is simple for the reason that
   the other exists. A job beside writers has no rows of the block to reckon with. A block with a lock has no writer to reckon with, and so needs no
   states, side logs or gates.

## The design

**Staged.** `ALTER TABLE` was already a job that builds hidden indexes and leaves their gates open until the last. A block's job just stops
there (`jobs/change/stage.go`). Three choices kept it small:

- *A table has one Alteration for all the block's statements.* A further index or check extends it. A further rewrite composes the conversions
  and builds everything again, as PostgreSQL does. An Alteration for each statement would have had writers convert a row through a chain of them.
- *The job is a cache of the private schema* (`catalog/staging.go`). A failed statement or a `ROLLBACK TO` simply ends it, and whatever next
  needs it has it built again, under new ids. So no job is ever taken back by one step. The price is a second build after such a failure.
- *The commit point closes the gates.* The plan was to enforce the constraints first, and then commit. But the transaction that commits the rows
  already closes one gate, and can close the others with it. Then no write is refused, and no cascade runs, for a block that fails after all,
  and there is no further version to wait for.

The job installs nothing. The block's commit does, if the table still has the fingerprint that the job left. So it is always safe to fail
the job, and the owner does that when the gateway stops vouching for it. The node's schema lease could not serve for that: a gateway that restarts
has a new one at once.

**Direct.** Under the lock, the gateway scans the table as the block sees it, and stores the new indexes in transactions of 8,192 entries
(`table/load.go`). The shards find duplicates as they do for any write. It leaves out the block's own rows, whose entries come with the commit, so
savepoints need nothing new. A held job answers for the ids, so that they are removed after a crash.

## What went wrong on the way

- The check passed 40 of 40 at the first run. The bugs were all in what it does not do.
- A block of DDL alone had never had a commit point, and so no transaction underneath: a nil pointer. The check always writes a version row.
- A job stores a volatile default in the rows themselves. When it is rolled back those slots must stay taken, so after `ROLLBACK TO` the
  published table had a column that the savepoint's definition lacked: 40001, found by comparing random blocks with PostgreSQL. After a savepoint
  such a statement now goes the direct way, which rewrites the table instead.
- `ON CONFLICT` looked its index up in the published schema, found it hidden, took that for a drop, and began again for ever. The random blocks found that too.
- A `REPEATABLE READ` snapshot is older than the copy that its own block makes, so the block found no rows, and would have on every retry. Deciding
  at the `ALTER TABLE` was wrong either way: a lock fails a block that never reads the table again, if the table is busy. Now the first later use
  takes the rows into the transaction.
- A table that is empty needs no job, which keeps a new database's hundreds of migrations quick. One insert then failed the commit. The block now
  remembers what it skipped, and stages that if rows have come.
- Deleting the analysis also deleted a check that locks do not replace: no reader's lock keeps DDL out, so a block could copy one table
  and drop another that had taken its name. That check is back, in 15 lines.
- We expected each old test's outcome to be one of the two serial orders. In PostgreSQL, 19 outcomes of the 226 cases are neither: `CREATE TABLE AS` locks nothing.

## What is left

A direct build runs on one gateway, and not in the worker processes. No sample shows the values of a new column, so an index on one gets the default routing. A statement that a job could not check, such as
a foreign key to a table that only the block can see, takes the locks although the block has only DDL.

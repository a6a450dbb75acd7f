# A commit that has missed a trigger fails

Status: current.
Subject: Functions and triggers.

## The problem

An independent check read the code of functions and triggers, and sent about 220 statements both to it and to PostgreSQL 15.

The worst finding lost a row. A block inserts into a table. A migration with `lock_timeout = '1s'` adds a trigger that copies changes, and then copies the old rows.
`CREATE TRIGGER` succeeded after a second, with a warning that no migration tool reads ([2242](2242-add-a-trigger-and-then-wait-for-earlier-writers.md)). The block committed, and the table had one row and its copy none.

## Options

At the roofline nobody waits or fails. Only the last option was built, and none was timed.

| Option | Against it |
|---|---|
| An error in place of the warning | The trigger and the migration's bookkeeping have committed, so the next run goes on to the copy. |
| Let a late writer commit only while the creator still waits | A lost gateway seems to wait until its lease ends, and its client is back sooner. |
| PostgreSQL's lock | A schema change would keep writers out, which no other does. Its job also outlives the lock of a lost gateway. |
| **The commit fails with 40001, under its own schema lease** | The blocks that are writing the table at that moment must run again. |

That needs no wait, and deletes code. A commit pays a lookup for each of its tables. Whoever prefers waiting can take the lock by hand.

## What else held

- **A handler saw a constraint's error before it was redacted,** and so the rows of a table that its user could only update.
- **A default or a trigger could name a function without `USAGE` of its schema,** and so reach a `SECURITY DEFINER` one.
- **`REFRESH` changed the user, but not the session.** The owner's function could set a superuser's `search_path`, prepare its statements, or hide its tables behind temporary ones.
  Without a function it did not even change the user, and so fetched rows for an owner who had lost the right to them.
- **A body of the form `RETURN f()` followed the caller's path.** PostgreSQL binds it when it is made. Qualifying only the calls of users' functions left a hole: a caller's `upper(varchar)` beat the built-in one.
  Now every call, type and sequence is qualified, and a name with overloads in several schemas is refused. Running the body under its creation's path was rejected: the functions that it calls would inherit that path, and a dump would lose it.
- **An imported snapshot led a definer to rows from before the `GRANT`.**
- **Rows as values sorted and compared as text,** so `(10,a)` came before `(9,a)`. After a CTE, `VALUES` or a window they became JSON strings.
  Their fields now travel with the columns' collations. The places that compare, sort or call refuse a row, except for a list of functions that only print it or pass it on.
- **A row in a field of a `record` variable, or among several `OUT` parameters, still became text.** A plan kept the fields of its first column alone. Now each column of a result has its own, to any depth, and they are a part of a cached plan's key.
  Two more faults showed then: a function's text column in `FROM` took the fields of a row among its arguments, and `r := ROW(f())` named its field `f` and not `f1`.

## Wrong guesses

No trigger was skipped or fired twice by upserts, foreign keys' actions, writing CTEs, `EXPLAIN ANALYZE` or a loop that leaves early. Probes and joins did not see the writes of functions in their own statement.
A handler did not lose its caller's checks of unique and foreign keys. Cached plans followed the user and a new temporary table.
A `CHECK` kept its function when a better overload came. Under another `search_path`, an index on a function was not used, where PostgreSQL's gave a wrong row.
`ledgerline.database` seemed open to all, but that is so only without certificates, where any client can claim to be the administrator.

## Next

To spare the open blocks, the wait must belong to the job, with the trigger firing but not yet shown, as an index is while it is write-only.
Rows need a kind of their own, so that they can be compared and sorted. A `RETURN` body should keep its overloads, and not only their schemas. A `CHECK` or an index does not ask for `EXECUTE` on the function that it has copied.

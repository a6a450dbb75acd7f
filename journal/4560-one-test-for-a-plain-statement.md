# One test for a plain statement, and one loop that runs it again

Status: current.
Subject: The CPU cost of a request.

## The problem

Rare cases lived on the common path. `Session.start` had 144 lines and began again in six ways. An insert ran under four loops
that retried: those of `runPlanned`, `start`, `write` and `Commit`. Every statement followed indexes, defaults and lost locks,
and every commit compared its tables with their past. Batched reads and shared commits must know when none of that applies,
and they could only have learnt it by reading some thirty functions. The aim was room for that work, with no change of behaviour.

## The decision

**One test.** A transaction is *plain* while it has no DDL, imported snapshot or lost lock, and its schema is the one that it
began under (`table/plain.go`). A statement is plain if its transaction is, and it has no routine, no types from an older
schema and no `ledgerline.copy_shard` (`sql/plain.go`). Every other statement makes the calls that all made before, in the same order.

**One loop.** An attempt takes up to six steps, and returns why it must run again. `Session.start`, now 12 lines, obeys a table
in `sql/restart.go`, which has seven reasons. For each it says what is undone, and at which step the next attempt begins.

**One switch.** `table.never-plain` fails the test always. `TestScriptsOffThePlainPath` runs six SQL scripts with it, and
two of every seven seeds of the simulation have it. All the portable scripts would take minutes, mostly in schema changes.

| Allocations, by `TestAStatementAllocatesLittle` | By key | Unprepared | Ten by an index | Insert | Update |
|---|--:|--:|--:|--:|--:|
| Before | 1 | 8 | 24 | 101 | 104 |
| After | 1 | 8 | 24 | 101 | 104 |

Time was not measured. A plain statement of a block that has written no longer takes the node's mutex of key watches, which it took twice.

## Wrong guesses

The plan was that an unchanged schema leaves nothing to check. Reading the guarded functions gave four counter-examples.

- **The first schema may already have a change under way.** A commit must then wait for a table that is about to get a foreign
  key, or fill the columns of an `ALTER TABLE`. So the derivation also asks that the schema has no reservation, and the table no target.
- **An earlier holder of a row's lock may be older than the schema.** A plain transaction that locks a row of a rewritten table must
  still take the lock in the old index. So `awaitEarlierHolders` stays on the common path.
- **`ROLLBACK TO` removes DDL, but not its traces.** The write set keeps the private definition under which a table was first opened.
  So a transaction that fails the test once is never plain again, and the test also compares the write set's definitions with the schema's.
- **A table can be offline in the first schema,** and a new plan can come from a new `search_path`. Those two reasons are read from the plan, and need no test.

## Options that were not taken

- **Begin every attempt at the top.** That needs no steps, but changes behaviour. A wait for a table lock would be followed by `ForgetLost`,
  and a write that runs again would reset the statement's tally.
- **A table of functions.** A call through a function value moves its argument to the heap, which would double the allocations
  of a read by key. The table holds constants, and one `switch` carries them out.
- **Take in the loop of `Commit`.** It derives again and does not run the statement again, and it also serves a block's `COMMIT`.
- **Take in the loop of `COPY FROM`.** That loop replays the rows which it has saved. It stays, and calls the one loop for each half of a batch.

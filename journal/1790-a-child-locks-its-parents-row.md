# A child locks its parent's row, in one of PostgreSQL's four modes

Status: current.
Subject: Foreign keys and constraints.

## The problem

An independent check found four wrong answers about foreign keys, and none left an orphan:

- A parent was deleted with a cascade, and another row took its key. After a `REINDEX` or a failover, a child got in between, missed the cascade, and belonged to the new row.
- The same, with the child's block as the open one.
- A key passed from one row to another under an open child, whose next insert got 23503.
- A child was checked against a tentative row.

The first three have one cause. Our protocol protected a *value*: "some row has this key". Its locks were on the value's reference mark, which is named by an index, and so they ended with that index.
But a child refers to a *row*. We also had no `FOR SHARE` and no `FOR KEY SHARE`, and `FOR UPDATE` of a parent kept no child out, because the row's lock and the mark's knew nothing of each other.

## Options

| | Why not |
|---|---|
| Check the mark of every key whose action has run, and have the child expect the row that it found | Two patches, each with a hole. A search is named by the tables' definitions, so a `REINDEX` loses its record. A check of a mark fails once the GC safe point has passed it, which would fail long blocks. And a row that is deleted and inserted under the same primary key has the same index entry. |
| Name marks by table and columns, not by index | The mark would leave its key's shard, a rewrite changes the encoding anyway, and every stored mark would need an upgrade. |
| Have `FOR UPDATE` lock the marks too | Either order deadlocks where PostgreSQL does not. Row first: a block that has added a child, and then updates the parent's counter, against a `FOR UPDATE`. Marks first: a holder of `FOR NO KEY UPDATE` that adds a child. `SKIP LOCKED` would also keep half of what it skipped. |
| **A child takes `FOR KEY SHARE` on the row, as in PostgreSQL** | Chosen. |

These were judged on paper, and only the last was built. A row's lock already outlasts a `REINDEX`, follows a rewrite, moves with a split, and is confirmed by the commit. So the first three bugs went without a line of their own.
The marks stay: they prevent orphans without any lock. The locks on them are used only below format 6.

For the modes, we first meant to reuse the marks' trick, in which each sharer takes a lock of its own and a writer takes those one by one. A writer then holds the row while it waits, so a sharer that updates its own row deadlocks with it,
and `NOWAIT` leaves a lock behind. So the lock table has real sharers, and a request that waits for one stands outside the queue. As in PostgreSQL, new sharers pass it.
But our transactions last milliseconds, so the children of a busy parent always overlap, and its deletion would starve. A fair queue would add deadlocks that PostgreSQL lacks. So once 32 have passed, each new sharer is held back for one timeout of 200 ms at most, which the search for deadlocks does not see.

An `UPDATE` needs `FOR UPDATE` only if it changes a key. To decide by the columns that it assigns costs no round trip, but an ORM assigns them all, and each save of a parent would wait for every open child.
So it is decided by the values, and such an update asks a second time.

## Failover

A new leader vouches for a lost lock if it has granted that to nobody else. Its history now has the mode, so children of one parent are not each other's rivals. Two things were easy to miss:

- A child of a primary key takes no lock in autocommit: its commit checks the row, and obeys the row's lock. That check must count as a grant, or the leader would vouch for a `FOR UPDATE` that it has passed.
- A single statement used to need no confirmation, since versions show all that it can miss. They do not show a child that has missed a cascade. So a lock `FOR UPDATE` is confirmed in autocommit too.

## What the locks did not fix

We guessed that this was all. Going through the cases again gave two more.
A child that *waited* for a parent's replacement went to the new row, as did one whose snapshot was older. It now gets 40001 if its snapshot has another row under the key. PostgreSQL says 23503 at `READ COMMITTED`, but only
after a wait. We cannot tell a wait from a race, and a false violation is worse than a retry. And after a rewrite, a child without a lock got past a holder in the old index. That holder now looks at the row's mark when it follows.

The tentative row was a bug of its own: a check through a secondary index now waits for the parent's commit dependencies. One through the primary key need not, since a tentative row certainly exists.

## A lock that reads nothing

A minute after a rewrite, no block could commit that had only locked one of the table's rows. Its commit also locks the row in the old index, to meet holders from before the rewrite, and that lock read an index which had been removed.
To take a removed index for unlocked is not safe: shards remove it one by one, and a holder may be between its two locks. To clear the catalog's record takes a schema version for each removal. So that lock now reads nothing.
No test had outlived the retention. One now makes 21 kinds of change, waits for the removals, and runs every kind of statement and lock.

## Cost

Microseconds of the three nodes' CPU for each transaction, with 8 clients on 10,000 rows, in three alternating runs of 4 s. The machine was so busy that rates varied threefold, and say nothing.
"After" is the commit that brought the modes.

| | Before | After |
|---|---|---|
| `UPDATE`, autocommit | 591, 539, 532 | 549, 504, 519 |
| `UPDATE` in a block | 887, 818, 882 | 785, 732, 852 |
| The same on one hot row | 1289, 1099, 1361 | 1224, 1257, 1273 |
| Child of a primary key, autocommit | 865, 691, 921 | 919, 769, 948 |
| Child of a unique index, autocommit | 854, 704, 904 | 1110, 1049, 1157 |
| `UPDATE` of a unique column | 915, 780, 1077 | 1001, 1022, 1204 |

The first three send the same messages as before, and differ by noise. The last two pay for two more round trips, and for one.

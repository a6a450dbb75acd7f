# ALTER TABLE validates and rewrites by building hidden indexes, and old nodes keep the columns that they do not know

Status: current.

## The problem

Each form of `ALTER TABLE` had to be online, with progress, cancel, recovery, and no trace after a failure. F1 and TiDB give columns and constraints states and backfills of their own. We have one backfill that is fast, paced, verified and explored, and wanted no second.

## Everything that reads rows is an index

An index entry is any function of a stored row that may fail. So:

- **A `CHECK` or `NOT NULL`** is an index with no entries, whose function fails on a row that violates it. The scan is distributed, and the side log covers the writes since. A violating write objects at the gate, so an unfinished constraint refuses nothing, which F1's write-only constraint would.
- **A rewrite** is an index whose entries are the converted rows, plus one for each secondary index that changes. A version then swaps them in. That serves `ALTER COLUMN TYPE` and `ADD` and `DROP PRIMARY KEY` alike, and a column keeps its slot.

We considered a shadow column, as CockroachDB has it. It cannot change a key, needs a logical order beside the stored one, and needs an inverse of `USING` for as long as two versions are in use. We also considered a primary key as a unique index over the row id.
pgbench and every restored dump add their keys last, and would then pay a second hop for each read for good.

Two things break an index's assumptions when the key changes. Two rows with one new key would be one entry, so an ordinary unique index on the new key is built first, and thrown away.
And one row can take over another's entry. A commit merges the two writes. The side log's replay cannot, since they come from different shards with one timestamp, so those builds use F1's order: write-only first.

The swap takes the table offline for one version, because no inverse conversion exists. Open transactions follow their rows into the new primary index if the keys are the same, and otherwise get 40001.

**A volatile default** is no function of the row, so it is the one thing that is stored by updates. A commit gives the default to any row that lacks the column, and the job only writes the remaining rows again as they are.

## Most changes need one version

F1 takes a new column through delete-only and write-only. Our rows describe themselves, so a node that updates a row keeps the columns that it does not know, and a row that lacks a column reads as a constant from the catalog. `ADD COLUMN` is then safe beside its predecessor.
Integers of all sizes have one encoding in rows and keys, so `integer` to `bigint` rewrites nothing, even for a primary key.

What an old node may rely on is given up in two steps: a dropped `NOT NULL`, or a widened integer's range, stays as a hidden check for one version.
A transaction that wrote its rows before a change is checked against the new definition at its commit, since nothing waits for it.

`alter_model_test.go` takes sixteen statements through every sequence of versions, with a failure at every step, and checks each pair of neighbours.

`torture --migrations` checks the running system. To see that it can fail, we broke three things in turn and ran four seeds of the simulation (8, 16, 40 and 60).
Dropping the unknown columns in an update failed three. Rolling back a migration whose gate was closed failed two. Leaving buffered rows as they were at the commit failed all four.

## What it costs on a small table

Medians of seven, on 20 rows, with three nodes and 12 shards on four cores of a machine at a load of 55. They show only the proportions.

| | ms |
|---|--:|
| An index or a foreign key on an empty table, inside a transaction | 1.4 |
| The `COMMIT` of those two with a row | 62 |
| `CREATE TABLE`, `ADD COLUMN`, `DROP COLUMN`, each alone | 18 to 23 |
| `integer` to `bigint` | 30 |
| `ADD FOREIGN KEY` | 54 |
| `ADD COLUMN ... serial`, `SET NOT NULL` | 97, 107 |
| `CREATE INDEX`, `ADD UNIQUE` | 217, 264 |
| A rewrite with three builds | 797 |

Three quarters of such a build is the copying and ingestion of one tiny SST file for each shard. Sending so few entries through the Raft log would be quicker, but would be a second way to load an index.

## Wrong at first

- The check for an integer's old range was `c::int IS NULL OR true`. A pushed-down update folded it to `true`. The test with a stale node found that.
- The planner's sample was kept across `ADD COLUMN`, with rows that were too short. That was found by reading.

## Not done

The builds of one statement run one after another, although they could share a scan. A constraint is enforced once its own build is done, so a later build's failure can leave writes refused in vain.

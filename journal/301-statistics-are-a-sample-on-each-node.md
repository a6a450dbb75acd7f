# Statistics are a sample of rows in each node's memory, and a plan that overruns is replaced

Status: current, but [430](430-look-at-a-batch-before-probing.md) catches most of the first runs that doubled, and bounds a sample in bytes.

## The problem

With 400,000 rows, 99% of them `done`, `CREATE INDEX ON o (status)` took `WHERE status = 'done' ORDER BY created DESC LIMIT 1` from 2 ms to 1,300.
The planner went by the form of a query alone ([21](021-choose-indexes-from-value-sets.md)). We want a new index never to double a query's work.

## What to keep, and where

| Option | Why not |
|---|---|
| Histograms in the catalog | Each refresh is a schema version, and the catalog is already the largest thing in etcd. |
| Histograms in a system table, written by the build and by ANALYZE | Needs an owner, a format and invalidation. Says nothing of correlated columns, nor of an expression until it is indexed. |
| **A sample of about 2,000 rows, which each node draws for itself** | Chosen. It costs every node its own sample. |

Histograms and common values are derived from the sample on demand, so an index has statistics before it exists and the backfill needed no change. Several conditions are tried on the same rows.
The sample also shows *where* in an order the matches lie, which no histogram does, and that decides `ORDER BY ... LIMIT`. Nothing is stored. `ANALYZE` overwrites one key in etcd to tell the other nodes.

A node samples only tables for which it had a choice, so a read by primary key never touches statistics. A sample of 3 million rows on 12 shards took 0.15 to 0.2 s on four shared cores (measured).
In the background it asks one shard at a time, and then rests for a hundred times as long, up to 50 s.

## Drawing it

The index builder's sample reads at evenly spaced keys, and divides file sizes by row sizes. That misses the memtable, counts old versions, and is biased if the keys are uneven.
We use Knuth's estimator instead: halve the range of keys, go into one half at random, and double the weight. Two things were wrong at first, both found by measuring.
An integer's key begins with its length, so half of the sample fell among the smallest ids; it gave itself away by finding the one planted duplicate in 3 million rows, whose ids are 1 and 2.
Now a trial descent sizes the halves. And with text keys one half is often a single key, which made the estimate 44,000 for 98,000. Now a small half is counted, not drawn. Four shapes of key come out within 3%.

## Prepared statements

To plan each execution costs more than most of them do. PostgreSQL's rule, five custom plans and then perhaps a generic one, gives one plan to common and rare values alike.
Our generic plan has guards: a binary search in the histogram for each parameter that matters, which puts the values in a class by the power of two of their rows. Each class has a cached plan.
In a run of the benchmark, a node built about 125 plans for 77,000 statements, across a build and a drop (measured).

## When the estimate is wrong

The executor counts entries, fetches, requests and round trips, in the planner's units. Three things use that.

- A lookup join becomes a hash join ([300](300-logical-tree-and-joins.md)).
- A scan that is cheap only if it finds its rows early has a fallback, and turns to it at 80% of the fallback's cost. It skips the rows that it has returned.
- A path that costs over twice its estimate is remembered for that statement **and those values**. We first meant to remember it for the class. But then one buyer with a million orders, whom the sample
  had missed, would give every buyer a table scan. A lesson covers a class only after four of eight executions have overrun.

## The promise, measured

`TestAnIndexNeverDoublesTheWork` adds 16 indexes in a random order to 20,000 skewed and correlated rows, and runs 60 random queries after each. Over seeds 1 to 5:

| | |
|---|---|
| Queries that still did more than twice the work (plus 100, a few round trips) at their second run | none |
| First runs that did | 13 of 4,800; the worst by 84 times |
| Queries that gained fivefold in the end | 41 to 46 of 60 |

Seeds 4 and 5 were run before the last fix below. Nearly all of the 13 are one case: a lookup join whose 20 keys include the buyer who has a third of the orders. The estimate for an unknown key is the average.
To price in the commonest key would make hash joins of most lookups on large tables, so we left it to the second run.

The test found two faults. Probes of a join did not report overruns, so that plan was kept. And we had looked only for matches that lie *late* in an order: where they lay early, as the open orders do in
`ORDER BY created DESC`, the plan without the new index was ten times cheaper than estimated, and the planner left it for the index.

## Small tables

A table is priced as if it had at least 1,000 rows, and an empty one by the old guesses. Otherwise a plan made just after `CREATE TABLE` would scan, and stay in the cache while the table is loaded.

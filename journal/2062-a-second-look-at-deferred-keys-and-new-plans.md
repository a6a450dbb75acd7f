# A second look at deferred unique constraints, the new plans and inverted indexes

Status: current.
Subject: Foreign keys and constraints (bug).

An independent check read these features for hypotheses, and tried each on three nodes, most with PostgreSQL 15 as the judge.
It found no committed duplicate, lost row, wrong answer or leak between users. The counts have no raw results.

## What held: code that believed a statement had checked

Deferring was cheap to build, because every commit checks every unique index anyway. But three places assumed that a block's statements had locked each value and found it free.

| Place | What a client saw | |
|---|---|---|
| `staysTaken` let only an autocommit statement wait for the row that has the value | `23505` at once, while an open transaction was deleting that row. PostgreSQL waits, and commits. | Fixed |
| `appendTakenKeys` listed each value as one that the block relies on | `40001` after a failover, with no rival: the block's own passing duplicate counted as one | Fixed |
| `Batch.Locked` is true of any block | Its rows are released early while it waits for a value. The commit still succeeded after a wait of 4 s, and so did the follower. | Left |

Both fixes ask `defersUnique`, as the statement does. A commit that waits can be part of a deadlock, as in PostgreSQL.
Six clients then moved 12 rows among 20 values, through six `REINDEX`es and three rewrites. No snapshot had a duplicate, and all 911 commits were counted.
Without the DDL, 82 of 1,696 blocks ended in a deadlock, and in PostgreSQL 146 of 1,562.

Two differences remain, in which `23505` comes at another moment than in PostgreSQL. `SET CONSTRAINTS` does not follow a constraint that the block then renames.
And if `ALTER TYPE` in a block makes duplicates under a deferred constraint, the commit reports them, and not the statement.

## What did not hold

| Hypothesis | Trial |
|---|---|
| DDL in a block lets a deferred duplicate, or a second NULL, through | Random blocks with savepoints, rewrites, `TRUNCATE` and three kinds of routing; 54 ways to add a constraint or rewrite |
| The arms of an OR, an incremental sort, a streamed grouping or the shards' first rows lose or repeat a row | 1,360 random queries, many after own writes; cursors; nine races in which a locked row changes |
| `IS TRUE` and `IS NOT DISTINCT FROM` imply a partial index wrongly | 3,200 queries on 160 random predicates |
| A zone that skips a day defeats the bounds on a `timestamp` | Eight zones. In Samoa the answers differed, but PostgreSQL's own index was wrong: without it they agree. |
| A search misses rows by case, collation, escapes or the syntax of patterns | 2,500 patterns against a table without the index; 16 changes of a table with an inverted index, in and outside a block |
| SERIALIZABLE validates too little of a search | Eight write skews, each refused |
| A spill reorders or repeats an aggregate's inputs | Ten large groupings, joins and set operations on 200,000 rows, with `--memory 1GB` |
| A user sees another's statements or advice | A plain user read the views. The console was only read, not run. |

The slow log hides the passwords of roles only. It shows any other statement whole, also a refused `CREATE USER MAPPING`.

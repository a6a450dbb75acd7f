# Inverted entries live with their rows, and a search is a scan that skips

Status: current.
Subject: SQL, values and keys.

## The problem

Eight of 21 real applications stopped at `USING gin`, `brin` or `hash`. The last two serve only what a B-tree does, so they are one.
An inverted index gives a row many entries, and its tokens follow Zipf's law: the commonest word of the benchmark is in nine rows of ten.

## Where an entry lives

These were weighed by counting, and only the second was built. For a title with 35 trigrams, on 12 shards:

| | By the token's hash | On the row's shard |
|---|---|---|
| Shards in an insert's commit | nearly 12, in two phases | 1, where the prepare is the commit |
| The commonest token | one shard takes part in most writes, unless a sample has foreseen it | spread as the rows are |
| `a AND b` | both lists travel to the gateway, or each skip is a round trip | the shard skips within its own store |
| Rows | a second round trip, and the recheck at the gateway | the same call; the filter, limit and aggregate stay pushed down |
| Shards asked for a rare token | 1, and then the rows' | all, unless the query fixes the table's routing columns |

The last line is the price, and it grows with the cluster. A search for ten rows took 0.43 ms on 12 shards and three nodes, about 25 µs of CPU for each shard.
On a thousand shards that is 25 ms of CPU for a search. An index routed by token would suit lookups of rare values there, and is not built: a B-tree on the expression does that today.

## A search is a scan of the primary index

The first sketch was a new kind of source in package `table`, with its own pages, merging, locks and overlay. But an entry is `token, primary key`, so every posting list is in the
order of the primary index, and so is any combination of lists. A search is therefore a scan of that index with one more field, and a page resumes at a primary key.
Ranges, both directions, limits, pushdowns, locks, splits and the transaction's own rows needed no new code. One query combines any number of indexes, because a leaf names its own.

- **One operator,** "at least k of these", is AND, OR and the bound on similarity. It skips to the k-th smallest head.
- **One Pebble iterator serves all lists,** each of which buffers 4 to 512 keys. An iterator for each would have to be reopened whenever the scan yields, and 4,096 of them would pin as many blocks.
- **The query is made for each execution,** from the folded filter. So a cached plan serves any pattern, and `LIKE '%a%'` becomes a plain scan by itself. For the same reason the search always replaces the plain scan in the planner:
  a row that it fetches costs 1.6 µs more than one of a scan, but a plan that had peeked at a common word would scan the table for every rare one.
- **Exact conditions are not checked again,** and then a count reads no row: 8 ms for 31,000 entries, where a scan takes 150 ms.
- **SERIALIZABLE** validates the tokens' spans, and fetches the candidates by key so that it can validate those too. A filter at the shard would hide rows that must be validated.
- **`jsonb_ops`** is not PostgreSQL's bag of keys and values. It has the hashed paths of `jsonb_path_ops`, and the top-level keys, which are all that `?` can see. So `?` is exact, and `@>` reads one selective list for each value and none for keys.

Entries are not packed into posting lists. That would shrink them, but each write would rewrite a shared list, and the backfill, side log, garbage collector and `check_index` all rest on one version for each entry.

## Figures

A million rows, three nodes and one PostgreSQL 15 on the same 4 cores of a busy machine, without traffic ([raw](../bench/results/inverted.txt)). PostgreSQL builds such an index on one core.
The figures above are from profiles on 300,000 rows, and have no raw results.

| Build, s | Ledgerline | PostgreSQL | Ratio of the medians |
|---|--:|--:|--:|
| An array, 4 entries a row | 1.8 to 2.1 | 8.8 to 9.3 | 0.21 |
| `jsonb_ops`, 10 | 4.0 to 4.5 | 24.5 to 25.5 | 0.17 |
| `jsonb_path_ops`, 6 | 2.5 to 3.5 | 13.0 to 13.7 | 0.22 |
| Trigrams, 35 | 9.6 to 10.2 | 23.2 to 25.4 | 0.40 |
| `to_tsvector`, 27 | 18.2 to 20.3 | 111 to 117 | 0.18 |

| Search, ms | Ledgerline | PostgreSQL |
|---|--:|--:|
| A rare tag, 28 rows | 1.6 | 0.7 |
| A common tag and a usual one, 147 rows | 9.5 | 2.9 |
| Count a common tag | 25 | 133 |
| The latest ten with a tag | 2.4 | 5.9 |
| `@>` with two values | 2.8 | 9.5 |
| `ILIKE`, 17 rows | 6.0 | 3.2 |
| `<%`, 18 rows | 44 | 15 |
| Two words | 4.2 | 4.4 |

A step through a list costs about 180 ns, most of it Pebble's, and a seek a few µs. A packed list would take a few ns a step. So a search that must pass many entries to find few rows takes three times as long as PostgreSQL's.

`ledgerline torture --inverted` passed seed 70001, and 70002 with `--splits --light`. The simulation passed twelve seeds with it from 1799000000013, with 1,001 faults. Those runs have no raw results.

## What went wrong

- An intersection returned its caller's position, whose buffer the caller then reused. A union above it lost rows, but only when a key was shorter than the one before. The comparison with PostgreSQL found it, on a composite key.
  The first property test of the matcher passed with the bug, because its keys only grew.
- An aggregate copied its scan field by field, without the search. EXPLAIN named the index and every answer was right, so only the benchmark showed it. A test now counts the rows that are read.
- A prefix of 127 bytes missed a long lexeme whose hash began with 0xFF. That was found by reading.

## Next

Positions in an entry's value would decide phrases, and rank without parsing a document again. The build could collect each token's keys as they come, already in order, and sort only the tokens.

# Ask the planner which index to build

Status: current.
Subject: SQL, values and keys.

The main job begins with knowing which index to add and which to drop. Rules on a query's text ("index what is in WHERE") would be a second planner, blind to views, joins and skew.
So `ledgerline.advice` plans the recorded statements with hypothetical indexes, as AutoAdmin and HypoPG do. Our statistics are samples of whole rows, so an index on any expression has them before it exists.
The planner needed two hooks: other tables to stand in, and a call at each choice of a path. The second sees the probes of joins too, so join keys need no code. Inverted indexes took 30 lines more.

## Choices

- **Real arguments.** Each entry keeps eight executions' arguments, in buffers that are allocated once. A bug first left them unused, which measured their worth:
  in the five test schemas, the indexes for `LIKE 'c4c%'` and `body->>'session'` were missed, and one was advised for a value that 99% of the rows have.
- **Greedy, by time × log(speed-up),** with 30% asked of each further key. By time saved, `(buyer)` and `(buyer, placed)` would tie at 99%. A step must gain 10% and 500 rows, and a statement must end twice as fast.
  To ask that of each step would miss a chain of three joins. A chosen index is widened if a cheaper statement gains by it, or else the result would depend on which statement happened to be slower.
- **Several at once.** For an OR no index gains alone. A statement that is left so gets all its candidates of one key, and then loses those that it can do without.
- **Drops are planned too.** `(queue)` looks redundant beside `(queue, rank)`, but only it serves a range of the primary key. And if the wider is unused, the two rules together would drop both.
- **Writes are shown, and not subtracted.** A load that has just ended would count as going on all day, and forbid every index.
- **Computed when read.** There is no background work and nothing stored.

## Its own cost

Twenty tables with three indexes each, and random statements that all scan, a third of them joins. Three nodes on four cores of a busy machine, one run each.

| | 100 statements | 1,000 |
|---|--:|--:|
| Each design planned with all eight lists of arguments | 14.0 s | 73 s |
| Costs remembered by the indexes that can matter; one list for each size of result, and one in all beyond the first 100 statements | 2.7 s | 5.5 s |

The two changes were not timed apart. The numbers of indexes advised stayed the same. Half of what is left is the planner trying conditions on its sample.

## By the clock

The schemas of `test/insight` with 25 times the rows (37,500 to 100,000), on 12 shards; medians of seven, before and then after. The advice took 0.4 to 1.8 s.

| Schema | The named queries, ms |
|---|---|
| shop | 42 → 0.7, 40 → 0.7, 12 → 0.7 |
| tenants | 18 → 1.0, 16 → 5.8 |
| forum | 16 → 0.8, 8.3 → 0.8 |
| queue | 16 → 0.9, 18 → 0.6, 16 → 0.8 |
| events | 25 → 0.7, 15 → 1.0, 13 → 3.6 |
| search | 28 → 1.9, 45 → 0.8, 17 → 0.7, 26 → 0.7 |

The estimates of the 15 builds were within 25%, but these small ones are mostly fixed cost. Three indexes added about 310 µs to an insert of one row in two rounds of three, and 3 to 7 µs a row to one of 100; the first round showed nothing. A drop's saving comes from that.

**One of the 13 other queries got clearly slower: 19 → 40 ms.** It reads a fifth of `events`, and the planner moved it to the new `(device, day)`. A fetch is priced at 4 entries, and took about 10.
The advice cannot be better than the planner's costs. It now names such a query in `reason`. The fix is to measure `table.FetchCost` again.

## Wrong guesses

- I checked the length of keys on the planner's sample, which keeps 128 bytes of a string. Each choice is now tried on 16,000 whole rows, which also gives it its real routing.
- The timed run missed two indexes that the test found. The likely cause: the advising node had sampled the table while it was empty. A table that seems small is now sampled again.
- Trigrams serve equality, and beat an ordered index by the planner's costs, which know nothing of writes.

## Next

Partial indexes and `INCLUDE`; routing by range.

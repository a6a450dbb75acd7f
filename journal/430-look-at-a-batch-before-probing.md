# A lookup join prices each batch by its actual keys, and turns to a plan that was made for the commonest key

Status: current.

## The problem

A new index should never double a query's work. In [301](301-statistics-are-a-sample-on-each-node.md), 13 of 4,800 first runs did, the worst by 84 times.
We ran nine seeds of `TestAnIndexNeverDoublesTheWork` and read the plans. Of 26 such runs, 24 were a lookup join that was priced for twenty average buyers and got the one who has a third of all orders.

The join already had a switch: once its probes had cost as much as its whole inner side, it went on as a hash join. That failed for two reasons. It looked only *between* batches, and one batch did all the harm.
And the plan that the index had displaced was seldom that hash join. It was usually another order of the tables, which read the orders by date and stopped at the LIMIT.

## Options

| Option | Why not |
|---|---|
| Price every lookup for the commonest key | Most joins on a skewed column would stop using its index, although most of them never meet that key. |
| Stop the probe when its counted work passes a limit | By then it has spent that limit, and the displaced plan may have cost a hundredth of it. |
| Plan the statement again and restart it | It cannot be done once a row has been sent, or written. |
| **Look at the keys before probing, and have a second plan ready** | Chosen. The sample knows the common keys, so nothing has been spent on them yet. |

If the chosen order probes a skewed column, the planner solves the join once more, on the assumption that the outer rows include the commonest key. That becomes the fallback (`plan/skew.go`).
The first plan lists up to 64 common keys with their costs. When those that it has met pass a threshold, the executor closes it and opens the fallback at the same snapshot. It skips the rows that were yielded already,
which it counts by their values, up to 4,096. If the two plans might differ in their rows, as over a subquery with a LIMIT, it turns only before the first row. The old switch to a hash join uses the same foresight.

## Four smaller faults that further seeds showed

- A scan that bets on finding rows early could run far past its budget, since a page was limited in what it returned and not in what it examined. A request can now bound that too.
- Its budget counted the fallback's sort, which is not work at the shards.
- Where matches lay early in an order, the scan's estimate knew that but the join above it did not.
- Under a LIMIT, a probe that reads its whole table and only filters by the keys began with a small batch, and so read the table twice.

Wrong at first: we cut the scan's budget to 60% of the fallback. That helps when the bet is lost, but costs 2.7 times when it would just have been won. It is 90% now. And a threshold
at the point where the two join plans cost the same made one query ten times worse, by a switch that gained nothing on paper. It must now gain a half.

## Result (measured)

`go test ./test/sql -run NeverDoubles -seed N`. The test now fails on any first run that doubles; it used to allow 1%.

| First runs that did more than twice the work | Before | After |
|---|--:|--:|
| Seeds 1 to 9, of 8,640 | 26, the worst by 99 times | 0 |
| Seeds 1 to 36, of 34,560 | not run | 4, the worst by 7.7 times |
| The same, with the two changes below and another seed for the samples | | 2, the worst by 2.7 times |
| **Seeds 37 to 72 but 64, of 33,600, which we had not looked at** | not run | **5, the worst by 6.8 times** |

Seed 64 did not run, because its binary failed to build. The first four were joins whose outer table was small enough to be sampled whole, so the planner could have known that the commonest key was among its rows. Now it looks.
That showed another fault. A scan that went past its limit read ahead by a thousand rows, and its pages grew fourfold whenever one shard's ran out. It now keeps in step with what is taken.

**So the promise does not hold without exception.** We read the plans of the two that remain of the first 36 seeds. In one, the sample had too few rows of a value. In the other, the matches lay at the end of an unordered index scan.
The worst of the last five is `seller = 14 ORDER BY cents LIMIT 1`, which was estimated at 1,033 but cost 148 by walking the index on `cents`, and 1,009 with an index on `seller`. Where an old plan finds its row early by luck, no estimate can tell.

## Two more bounds, from the same list of known bugs

**A sample is bounded in bytes.** With rows of 100 KB, a sample read 17 rows on each side of every halving, gigabytes in all. It timed out after 10 s and began again.
Now a range that is read whole has at most 8 KB, a trial descent shows what one costs, and a shard makes as many as 64 KB for each wanted entry pay for. After a failure the node waits five times as long as that took, and twice as long each further time.
Such rows were also never sent, so the planner took the table to have a million rows and `estimate` reported none. A shard now keeps their keys, and reads again the few that fit in its reply.
A table that is not routed by its whole primary key is sampled on every shard, and again on those that turn out large.

**A window's frame slides.** PostgreSQL subtracts the rows that leave a frame, which `min` and `max` cannot do, so those are quadratic there. We keep the partial states of the frame's suffixes, as in a queue that is made of two stacks.
That serves every aggregate that the shards can compute in parts, with `EXCLUDE` too, and it spills. Over frames of more than 64 rows, a sum of floats may differ from PostgreSQL's in its last digits.

# Evaluate every expression under one meter

Status: current.

## The problem

An independent check found legal statements that no limit stopped. We ran its 46 statements against one node with
`--memory 512MB` and a `statement_timeout` of 5 s. Six took the node past 4 GB, and seven were still running after 20 s
(measured, [hostile-sql.txt](../bench/results/hostile-sql.txt)). An UPDATE with a slow expression ran at the row's leader, where no cancel
reached it. It blocked the row's readers, and its gateway's hold on the schema lease blocked index builds on every table.
By reading, a panic in an expression at a shard or in a backfill would have ended the node.

[Journal 18](018-expressions.md) had given single functions a cap of 64 MB each. A cap says nothing about a hundred
such values in one row, and every function without one was a hole.

## Options

| Option | Why not |
|---|---|
| More caps, one for each function | It is what had failed. Caps neither add up across values nor across connections. |
| Evaluate on a goroutine that is abandoned at a cancel | The client gets its answer, but the memory and the core stay taken. |
| Return an error from every charge | `slices.SortFunc`, `strings.TrimFunc` and Go's regular expressions cannot pass one on. |
| One meter, which stops an evaluation by a panic that the entry points recover | Chosen. The `recover` was needed anyway. |

We built only the last.

## The design

`expr.Meter` is part of every `Env`. It charges the pool that sorts and groups already used, which moved to `admission.Pool` (now a quota: see [243](243-one-quota-type-for-every-byte-budget.md)).
There is one such pool on a node, for its gateway, its shards and its backfills.

**Memory** follows the tree. An operator reserves before it allocates, and its operands are released when it has its result.
The evaluator charges every call for a declared multiple of its arguments, so a new function is charged without doing anything.
Only functions whose result has no such bound, such as `repeat`, reserve for themselves. A test calls every built-in
function with large arguments and a small pool, and compares what it allocates. That test found three time zone functions that we had missed.

**Work** is counted in units of about a nanosecond. Every 131,072 units the meter looks at its context, and once a millisecond it yields.
A long regular expression search reads its text through a counting `RuneReader`.

**Where others would wait, evaluation is brief or does not happen.** `expr.WithSmallBudget` allows one such interval and then fails.
A pushed-down update that fails so is declined, and its gateway runs it under a row lock, like any other UPDATE. We did not make
the call cancellable, because a gateway must see a commit attempt through to know its outcome. The planner folds constants under
the same allowance and keeps only small results, since plans are cached. The rest is folded by each execution.

**Index maintenance** had a trap. It took any error on a row's old version to mean that the row had never had an entry. With cancellation and
memory errors that would leave an entry behind, so these are marked (`expr.Interrupted`) and are never ignored. A commit whose expressions take over
100 ms releases its hold on the lease, and checks afterwards that its tables are unchanged. In a backfill, a row that is short of
memory waits up to 10 s, and a slow row gives its slot to another build.

## What we had not foreseen

- One value can be named many times. `SELECT x, x, ...` and `SET a = $1, b = $1, ...` allocate nothing until the row is encoded. So a row is charged for
  what it is larger than its input by, and a stored row's size is checked before it is encoded.
- `left(large, 1)` keeps all of `large` alive. A result that is much smaller than its operands is now copied.
- `1e-16383` takes a few bytes, and prints as 16 KB. Arrays are now read one element at a time, and charged for their text before they are sent.
- A folded constant was sent to every shard with every request. A large filter now stays at the gateway.
- EXPLAIN's text doubled with each subquery, and planning was quadratic in four places.
- A charge can fail, and nothing may fail after a commit. An existing test caught `RETURNING body, body, ...` being refused after its write had
  committed at the shard. Such a list now keeps the write at the gateway, and the text of returned arrays is reserved before the commit.
- Each statement may use 256 KB without asking the pool. With 1,990 connections whose slow evaluations all stayed within such allowances, a 512MB node
  reached 840 MB. An evaluation now pays the pool for all that it holds before it yields.
- Our first test of a slow backfill hung. A write to the same table has to compute the new index's entry, and so was as slow as the build.
  An index that is not yet published now gets about a second of work for a row. After that the build fails, and the write goes on.

## The cost

All measured on a busy machine ([hostile-sql.txt](../bench/results/hostile-sql.txt)). A filter of one comparison went from about 18 ns a row to 28,
and one of three calls from about 140 to 165. A read by key takes 1.8 µs and four allocations, as before.

The largest value is now a part of `--memory`: about 18 MB can be returned at 512MB, where 64 MB could be before. Nothing waits for the pool, so while
some statements fill it, others that need more than their allowance get 53200.

## What remains

These cannot be interrupted: the C parser, one linear pass over one value, and one `numeric` operation. With a timeout of 0.5 s, the slowest
statement of `test/hostile` ended after 1.2 s on a 512 MB node. The timeout starts afresh for planning and for execution.

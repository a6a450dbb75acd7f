# Represent an expression as one tree, for the planner, the catalog and the shards

Status: current; [222](222-indexes-use-only-reproducible-expressions.md) closes the problem that it left open.

## The problem

An expression has four readers. The planner matches it against indexes. The catalog keeps it for
years. A shard evaluates it for each row, with no session at hand. EXPLAIN prints it.

## Options

Times are for `quantity = 7`, as the range of three short runs on a busy machine.

| Option | For each row | |
|---|---|---|
| Walk one node type with a switch | 20-30 ns | Equality, rewriting and encoding are each written once. |
| Compile to closures | 10-20 ns, for one written by hand | A second form, built for each page on each shard. |
| A Go type for each node | Not measured | Each pass is a method on twenty types. |

We took the first. Closures would save about 10 ns, where the design puts the scan of a row at 177.
A filter with three function calls takes 130-180 ns and allocates nothing. For that, arguments are
passed in a struct by value: a slice would escape through the function pointer.

## What a shard is sent

The gateway folds the tree first. Parameters and `now()` become constants. Folding `id = $1` took
about 500 ns and 3 allocations on that machine.

That leaves `placed_at::date`, which needs both the row and the session's time zone. We could have
refused to push it down, or sent the session along. Instead `Fold` writes the zone's name into the
node. A folded tree then needs nothing else, and the tests evaluate every one that way.

## What the catalog keeps

SQL text would have to be parsed and bound at each load, and a new overload could change its
meaning. So the tree is stored, with each function named by its signature. A test pins one encoding.

## Traps

- `CASE x WHEN ...` is not a list of `x = ...`. With `random()` in `x` that gives wrong answers. It has
  a node of its own.
- `BETWEEN` does copy its left side, as in PostgreSQL. Sixty of them nested make 2^60 nodes from 1.5 KB of
  text. The binder counts the copies and refuses past a million.
- A function call cannot be cancelled. One `LIKE` on 100 KB of text ran for 5.5 s, and it is quadratic.
  Its steps now have a bound, as does the size of any string that a call builds.

## A wrong guess

`Fold` at first dropped the cast in `timestamp_column > now()` when the zone was UTC, so that an index
could serve it. The planner chooses an index before the zone is folded in, so it never saw that. It
looks through the cast itself, in any zone. We removed ours.

## Not closed

An index trusts that every node computes the same entry. Time zone rules come from the machine if it
has them. Case comes from Go's Unicode tables. The last bit of `exp` or `sin` on floats may depend on the
processor. An index on such an expression can go wrong on nodes that differ in these. PostgreSQL and its standbys
share the risk. `ledgerline.check_index` is the way to look for it.

Entry [222](222-indexes-use-only-reproducible-expressions.md) has since closed this.

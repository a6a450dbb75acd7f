# Run functions at the gateway, as statements that interrupt their caller

Status: current.
Subject: Functions and triggers.

## The problem

The migrations of Kinto, Superset, Synapse and Medusa stopped at a `DO` block, a function or a trigger. None of them needs a fast interpreter.
They need PostgreSQL's meaning, and nobody else may pay for it.

## The roofline

A statement on a table costs a round trip to its shard, whoever issues it. An update by key takes 250 µs of CPU on a lone, busy node, so a trigger of a few statements should add less than that.
A statement that reaches no routine should cost one more test of a flag in its plan.

## Options

| Option | Result |
|---|---|
| Run functions on the shards | Not built. A shard has no session, no privileges and no view of the write set. |
| Compile a body into one plan | Not built. `EXECUTE`, DDL and handlers need a statement's whole path anyway. |
| **Interpret the body, and send each statement down the session's own path** | Locks, privileges, plan caching and memory accounts come with that path. A handler is a savepoint. |
| Our own parser of PL/pgSQL | Not built. PostgreSQL's is already linked. |

What was new is in `table/nesting.go`. The inner statements' writes lie among the outer one's in the write set, so it keeps their spans.
The outer one must not see them, must not run foreign keys' actions for them twice, and must not overwrite them in silence.

On one node with four shared cores, at a load of 200, with four clients and prepared statements:

| | Allocations | CPU, µs |
|---|---|---|
| Read by key, before and after | 4.6, 4.6 | 28, 28 |
| Update by key, before and after | 110, 109 | 252, 250 |
| With a `BEFORE` trigger that sets a column | 203 | 365 |
| With an `AFTER` trigger that inserts a row | 275 | 392 |

A loop that only adds takes 2.6 µs a turn there, and PostgreSQL 15 takes 0.08. Each expression finds its plan by its text and its variables' types.

## Wrong guesses

- We expected the parser's JSON to be a whole program. It leaves out which block declares a variable, aliases, `#variable_conflict` and the variable of `RETURN NEXT`, and takes `%ROWTYPE` for a scalar. A pass over the tokens recovers those.
- A row as a value is its text, with its fields known to the binder. That spared every codec a new kind. But `to_jsonb(f())` then gave a string, and `f() IS NULL` tested the text, until the binder followed rows through calls and `coalesce`.
- A view's star over a function that returns a table's rows gained a column when the table did. The test of backups found that, by the order of two lines in its input. Such a change is now refused.

1,500 generated programs, with and without triggers, gave the same answers as PostgreSQL 15. `test/routines` keeps 40 of them.

## Next

Keep each expression's plan in its program, which should remove most of the loop's cost.
Give rows a kind of their own: arrays of composite types, which procrastinate needs, cannot be faked with text. pg-boss needs partitions, and Synapse's search `ts_headline`.

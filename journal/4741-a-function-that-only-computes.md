# A volatile function that only computes keeps a write's batches

Status: current.
Subject: Functions and triggers.

**The problem.** Under the rule of [4200](4200-work-in-the-order-of-postgresql.md), a write whose condition calls a volatile function locks one row at a time. Functions are volatile by default, so `UPDATE … WHERE f(v) = 1` became 8.5 times slower ([4540](4540-a-check-of-order-rows-and-dates.md)), even if `f` only returns its argument.

| Option | Why not |
|---|---|
| Lock rows ahead of the condition | It locks rows that PostgreSQL leaves alone. |
| Gather a batch, and write it as soon as the function runs a statement | Operators pull their rows, so the function would have to drive the statement that has called it. |
| Have `CREATE FUNCTION` record what a body does | That is a new format, and it goes stale when someone defines a function that the body names. |
| **The planner reads the body** | Chosen. A plan lasts for one version of the schema, so its verdict cannot go stale. |

**The rule.** A body *only computes* if it has nothing but assignments, conditions, plain loops, `RETURN` and `RAISE EXCEPTION`, names no relation and no user's routine, and calls only built-in functions that are not volatile. Whatever is not on that list counts as unsafe. If all of a statement's routines only compute, none can tell when it is called.

Milliseconds for 10,000 rows on three nodes, one run each on a busy machine:

| Function | Before | After |
|---|--:|--:|
| PL/pgSQL, volatile | 1,561 | 133 |
| SQL, volatile | 1,956 | 186 |
| PL/pgSQL, `STABLE`, as a control | 208 | 159 |

**What is left.** A volatile function that reads a table, or calls another user's function, still costs a round trip for each row that is locked. The first kind pays for one in each call anyway.

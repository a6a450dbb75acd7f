# Pin stored calls to their routines

Status: current.
Subject: Functions and triggers.

## The problem

Views, `RETURN` bodies, triggers' conditions and parameters' defaults are stored as text. They kept the schemas of their calls ([2270](2270-a-commit-that-missed-a-trigger-fails.md)), but chose the overload at each use.
So `f(int)`, added beside `f(numeric)`, ran with a definer's privileges. Only views had a guard: it refused the new function, which PostgreSQL accepts.
Columns' defaults, checks and indexes are stored bound, and were right until a restore.

At the roofline a statement pays nothing, since all of this is binding. Nothing was timed.

## Options

| Option | Result |
|---|---|
| Refuse the overload for all four kinds | Not built. Every `CREATE FUNCTION` would bind every stored text, and could still overlap a new one. |
| See only routines with older ids | Not built. A rename or a move brings an old one in. |
| Only add casts, as PostgreSQL's dumps do | No cast pins a polymorphic or variadic callee. |
| **A stored text sees only the routines that it lists, and gets casts for its dump** | Three kinds had the list already, for `DROP`. The guard is deleted. |

A `RETURN` body is now bound when it is made, so a missing function is an error then, and its callees cannot be dropped. The list is a part of a plan's key, since two bodies can have one text.
A dump still has the body as a string. As `RETURN`, one whose enum label has been renamed would stop a restore.

A check or an index asks for `EXECUTE` when a statement starts, from a list in its plan. PostgreSQL asks at the first row. Both gave the same answers to ten statements after a `REVOKE`.

## What else we found

- **A view saw the variables of the function that read it.** Under `#variable_conflict use_variable`, its `sum(n)` added up the parameter `n`: 300 in place of 103.
- **A restore redirected built-in functions.** We had guessed that printed expressions have all their casts. But `lower(v)` of a `varchar` has none, and a user's `lower(varchar)` is restored first. Backups now qualify such names.
- **A commit could still miss a trigger.** It compared only the definition of its first write, so a trigger that another session had off in the middle of the block went unnoticed. A later definition that fires less is now kept too.
  A replaced trigger, and the block's own rewrite, index, new column or undone `DISABLE` let no row through.

## Job queues

DBOS 3.9.0 runs unchanged, and is in the client tests. Graphile Worker 0.16.6 stops at `ENABLE ROW LEVEL SECURITY`. River was not tried.

## Next

Bind restored bodies again once everything else is there, and keep the string if that fails.
A block that had only locked a row, or had undone its writes, before `CREATE TRIGGER` gets a needless 40001.

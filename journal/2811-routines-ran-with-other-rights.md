# Routines ran with other rights than in PostgreSQL

Status: current.
Subject: Functions and triggers (bug).

An independent check found three places that run a user's code, and lacked a step that the others have.

| How it showed | Fix |
|---|---|
| A superuser deleted a parent, and the child's `BEFORE` trigger ran as that superuser | It and its `WHEN` run as the child's owner. `AFTER` triggers run as the caller, as in PostgreSQL 15 |
| `USING f(x)` gave a user the values of a function that was revoked from it | It needs `EXECUTE`, as an index or a check does |
| A `WHEN` with a function got 42883 in a write from another database | It is read in its table's database |

The first fix made every cascade fail once the child's owner had been dropped, as a second check showed. Such a trigger runs as the caller, as before.

Tests: `TestActionsAndConversionsGiveARoutineNoOtherRights` and `TestATriggerRunsInItsOwnDatabase`.

# AFTER triggers fire among the foreign keys' actions

Status: current.
Subject: Functions and triggers.

**The problem.** An independent check found that a trigger named `"A"` counted no children of its deleted row, where PostgreSQL's counts them all. [4200](4200-work-in-the-order-of-postgresql.md) had left all `AFTER` triggers until the actions were done.

**The rule** is PostgreSQL's, where an action is itself a trigger, named `RI_ConstraintTrigger_a_…`. Each waiting trigger knows the position of its write. Before a parent's action, the queue fires up to that position, and there up to that name.

| Option | Outcome |
|---|---|
| Fire the triggers with early names before all actions | Right for one row. With more, it takes one row's triggers apart, and a later row still sees the children of earlier ones. Not built. |
| Refuse such names | They work in most programs. Not built. |
| One queue | Chosen. Actions already ran parent by parent if a child had a trigger. |

4200 feared to run users' code before the statement's checks. The statement's duplicates are now refused before the first such trigger. `NO ACTION` and `RESTRICT` are still checked after the actions, and at first a trigger could remove a child for which they had to refuse. An independent check showed that. Now a statement that removes a key under either keeps its triggers until its end, as before.

**Cost.** A cascade from a table with `AFTER` triggers holds its children in memory until their turn. If they do not fit, the triggers wait for the statement's end; at first that gave 53200 (`TestAParentsTriggerDoesNotLimitItsCascade`), and an update of keys may make one more round of checks.

**The test.** `TestStatementsThatReachRoutinesWorkInPostgresOrder` had a log of its own for these triggers. They now write to the common log, with what they see, under names on both sides of the actions'.

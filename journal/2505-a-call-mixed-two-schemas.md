# A call does not mix the two sides of a migration

Status: current.
Subject: Functions and triggers (bug).

An independent check ran functions beside migrations. After a `DROP COLUMN`, a `%ROWTYPE` variable took the next column's value, and a deposit of 1 on 100 stored 5001.
`RETURNS SETOF t` swapped two columns. A running `INSERT` gave a row of the old definition to the new body of its trigger, and booked 7 for 700.

Each statement of a routine takes the newest schema, while its caller holds rows, row types and bodies from an older one. PostgreSQL's locks would have made the migration wait.

| Option | Against it |
|---|---|
| Run the whole call under one schema | Its lease would hold every change back for as long as the call runs |
| 40001 if anything that it uses has changed | `ADD COLUMN`, or a new body alone, would fail others' blocks |
| **40001 if two changes meet that may belong together** | It is a rule of thumb for what fits |

The session lists the tables and routines that a client's statement has used. It fails once it would use one after a change, having used one before a change, if both are tables that lost or converted a column, or if one is a body and the other a table whose columns changed at all.
A row variable also takes its table's columns at its first assignment, as in PostgreSQL, and a call checks the row type that it returns.
At first that lookup followed the `search_path` of the moment. A second check swapped two fields with it, so now it counts only if it finds the same table.

The cost: a block or a `DO` can get that 40001, while a lone statement runs again. Two tables whose values are converted without a change of type, or two bodies that are replaced together, are not noticed.

Tests: `TestACallNeverMixesTheTwoSidesOfAMigration`, and the script `test/sql/testdata/portable/function_scopes`.

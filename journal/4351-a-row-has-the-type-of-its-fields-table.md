# A row has the type of the table that its fields come from

Status: current.
Subject: Functions and triggers.

**The problem.** Every row was typed as text. A function for `a`'s rows took a variable of `b`, and read its fields by position. `kind(t)` beside `kind(text)` gave 42725. Two filters guessed from an argument's spelling and its fields' names ([3334](3334-a-function-took-another-tables-row.md)).

**The rule.** Each field of a table's row knows its table and slot (`expr.Origin`), and the row's type is that table's (`datum.RowType`). Overloads resolve by the usual rules.
Only a literal, `ROW(...)` and the whole row of a subquery or a join convert to such a type, each field as PostgreSQL converts it. One function does that for arguments, casts and defaults.

## The options

| Option | Why, or why not |
|---|---|
| The kind in every expression's and column's type | Types are stored in views and sent to shards, so it needs a new format, and each function of text would need a cast. Not built. |
| A table's id beside each list of fields | Such lists pass through the binder, plans, variables and sets, and each of those would have to carry it. Not built. |
| The table in each field | Chosen. The lists travel already, and [4350](4350-ddl-compares-what-a-text-means.md) needs each field's slot anyway. The value stays text, and the kind never leaves the binder. |

The plan cache's key has each field's table, since one statement can meet a `record` variable with rows of two tables.

## What had to stay loose

- **Stored texts.** An earlier release may have stored `f(text_column)` or `f(a_b())`. If no overload fits a stored call, it is resolved again with rows as text. So it is while a dump is loaded, which `check_function_bodies = off` shows.
- **A client's parameter,** since we describe a row as text.

## Wrong guesses

- The plan named only literals and `ROW(...)`. PostgreSQL also converts a subquery's row, but not a `record` variable, nor a function's `OUT` parameters: both get 42846.
- We expected a user's `to_json(t)` to win a call with a subquery's row, as it had. PostgreSQL gives 42725, and now so do we.
- `f('(1,2)'::text)` still passed for a row, because the plan cache turns literals into parameters. A plan that relies on a parameter's licence now needs its literals.
- The alias of a function in `FROM` stood for its only column, even if that was a table's. It is now the row. And a cast of text to a row cut a field that was too long, where PostgreSQL gives 22001.
- A restore refused an old `RETURN` body, since it turned `check_function_bodies` off only for views. The test of an upgrade found that.

**Left.** A dump has no cast on a literal, a NULL or a subquery's row that a definition passes for a table's row, since a view cannot name such a type. So a later overload for text takes that literal once the dump is loaded, and PostgreSQL refuses a subquery's row that has become too short. A restore hides later overloads, and fills the row up. Such an overload is [now refused](4540-a-check-of-order-rows-and-dates.md).
A procedure whose only output is a row gets 42804, as it did before: `emitValue` takes that row for the whole result.

**Tests.** `TestRowsChooseOverloadsAsInPostgres` compares 65 ways to come by a row under 9 sets of overloads. `TestTheRowsInAnEarlierReleasesTextsKeepTheirMeaning` upgrades and restores.

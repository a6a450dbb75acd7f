# A function took another table's row

Status: superseded by [4351](4351-a-row-has-the-type-of-its-fields-table.md).
Subject: Functions and triggers (bug).

**Found by** an independent check of [3320](3320-namesakes-of-built-in-functions.md). With a user's `to_json(r a)`, `to_json(b)` called that function on a row of `b`. `f(a)` beside `f(b)` gave 42725.

**The cause.** Every row is typed as text when a call is resolved.

**The fix.** A relation knows its table or view, and an overload for other rows is no candidate. Against a built-in function, any other value must have the parameter's fields, or be a literal or a `ROW`.

**Open.** A row from a variable, a function or a subquery does not know its table. It is still taken by a function for other rows, unless a built-in one competes and the fields' names differ. To fix that, the type must travel with each record, and be part of the plan's key. We have not tried that.

**The tests** are `TestAFunctionOfOneTablesRowsTakesNoOthers` and `TestKnownBugSomeCornersDifferFromPostgres`.

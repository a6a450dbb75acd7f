# An overload of an aggregate was passed over

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: `count(s)` ran the aggregate, although a user had defined `count(text)`. The binder chose by name. So it did for functions that return sets, such as `unnest`.

**The fix.** If a routine has such a name, the arguments are bound on trial, and the types decide. Only those calls are bound twice. A restore hides such routines from the views that mean the built-in function.

**A wrong guess** was that any error of the trial counts. That refused `count(t.*)`, which only an aggregate takes.

**The tests** are `TestARestoreKeepsApartTheOverloadsOfOneTable` and the script `test/sql/testdata/portable/function_corners`.

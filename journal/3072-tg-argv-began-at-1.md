# TG_ARGV began at 1 after an operation

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: `(coalesce(TG_ARGV, '{}'))[1]` gave the first argument. Where an array begins is part of its type here, and most operations dropped that.

**The fix.** `bind/bounds.go` carries it through `CASE`, `coalesce`, `||`, the array functions and a routine's parameters. A variable has the type only while it has elements, and plans are keyed by types, which settles most cases.
Where the values decide, as in `coalesce(NEW.a, TG_ARGV)`, the type says that the beginning is uncertain. `ANY`, `unnest` and `FOREACH` take such an array. Subscripts and printing get 0A000.

**Not chosen.** Bounds in the value would be right everywhere, but change the stored form of every array. To refuse all uncertain arrays would break loops that never ask where they begin.

**The cost.** To store, return or convert an array that begins at 0, or to compare it with one that does not, gets 0A000. `TG_ARGV[:]` serves.

**The tests** are `TestCornersWithoutARightAnswerAreRefused` and the script `test/sql/testdata/portable/function_corners`.

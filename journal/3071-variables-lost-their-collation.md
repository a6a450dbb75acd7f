# Variables lost COLLATE "C"

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: `lower` of a parameter changed `É`, although the argument was a column with `COLLATE "C"`. Only `NEW` and `OLD` carried a collation.

**The fix.** A call takes the collation of its arguments, and gives it to its parameters, its plain variables and an inlined copy of its body. `%TYPE`, rows and records have those of their columns. Calls that differ in it are not equal.

**The cost.** A definition is printed without `COLLATE`, so one that changes the collation of an argument in an index, a check or a default gets 0A000.

**The tests** are `TestEachCallHasItsOwnCollation` and the script `test/sql/testdata/portable/function_corners`.

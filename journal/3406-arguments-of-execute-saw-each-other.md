# An argument of EXECUTE saw another's write

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. In `EXECUTE p(mark(), marks())`, the `STABLE` function counted the row that the first had inserted.

**The cause.** Each argument that calls a routine was a query of its own, with its own snapshot.

**The fix.** They are the columns of one `VALUES`.

**The test** is the script `test/sql/testdata/portable/execute_arguments`.

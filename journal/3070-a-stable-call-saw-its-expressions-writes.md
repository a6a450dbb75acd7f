# A STABLE call saw the writes of its own expression

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: `RETURN mark() + marked()` counted the row that `mark` had just inserted.

**The cause.** A mere expression of a routine runs without a statement, so each `STABLE` call took a snapshot when it first read. Two such calls could also see different commits.

**The fix.** An expression runs as a query if it has several calls and one is `STABLE`. So does one with a volatile call, in a `STABLE` routine that has no snapshot yet. Those pay for a statement. All others keep the short path.

**The test** is the script `test/sql/testdata/portable/function_corners`.

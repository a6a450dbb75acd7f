# An overload of generate_series got XX000

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: `generate_series(date, date)` failed in the planner.

**The cause.** The estimate knew the built-in function by its name alone. So did the choice of a GIN index, as for `similarity`, which has no test.

**The fix.** Both pass over a user's function.

**The test** is `TestFunctionsKeepTheirPlansAndArguments`.

# The cast of a comparison's operand does not fail

Status: current.
Subject: SQL, values and keys.

**The problem.** Dates go on after the last timestamp, in 294276. PostgreSQL has operators for each mixed pair, and we cast the date. [3043](3043-a-far-date-as-a-bound.md) caught the cast's 22008 in a comparison, in folding and in a scan's bounds.
A join's key, `ANY` and a comparison of rows still failed ([3404](3404-corners-that-are-left.md)), because each evaluates the operand in its own place.

**Options.** To catch the error in those places too leaves the next one open. Functions for the mixed pairs would hide the column from the planner, and need a new format.
A cast that never fails would store impossible timestamps.

**The rule.** A comparison marks the casts of its operands, and a marked cast gives a value between the last timestamp and infinity. The mark travels with the operand, wherever the planner puts that.
It is not encoded: a decoded comparison marks its operands again, so stored checks have it too. The three catchers are gone, 70 lines. A timestamp that a zone moves past either end gets the same.

**What failed.** `at IN (SELECT day …)` sent the cast to the shards as a key to group by, where it had no comparison and so no mark. Such an operand now stays at the gateway.

**A trap.** `NULLIF` converts its arguments as a comparison does, but returns one. So the mark is set where a comparison is made, and not where its operands are converted.

**The test** is `test/sql/testdata/portable/far_dates`.

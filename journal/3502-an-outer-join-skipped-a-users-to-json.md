# An outer join skipped a user's to_json

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. With a user's `to_json(r users)`, a call on the nullable side of an outer join ran the built-in function, and so showed columns that the user's hides. f4fe4ef6 gave 0A000: it was our regression.

**The cause.** Only the built-in function could take such a row. To keep a namesake from breaking it, we had read any 0A000 of the trial binding as "the built-in one is meant".

**The fix.** A routine takes the same rows as the built-in function ([3501](3501-a-new-column-broke-a-view-with-a-row-argument.md)), so the trial decides. Where neither can take the row, both give 0A000. An error that comes after a routine has been chosen is reported.
We could have kept the refusal whenever an overload fits the table. That would have been a third place that knows what a whole row is.

**Test.** `TestAFunctionGetsTheRowOfAnOuterJoin`.

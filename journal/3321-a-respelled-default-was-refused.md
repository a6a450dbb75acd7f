# A parameter's default that was only respelled was refused

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. `CREATE OR REPLACE FUNCTION` with `'a'::text` in place of `'a'` got 2BP01 if a column's default called the function.

**The cause.** [3122](3122-a-default-kept-an-old-argument.md) compared the two texts.

**The fix.** Both are bound to the parameter's type and simplified, and then compared. A default that cannot be bound counts as changed, unless its text and what it uses are the same.

**Open.** Two functions with the same values, such as `now()` and `current_timestamp`, still differ. The refusal still comes if the column's call gives the argument, since a stored call does not say so.

**The test** is `TestAColumnsDefaultNeverHasAnOutdatedArgument`.

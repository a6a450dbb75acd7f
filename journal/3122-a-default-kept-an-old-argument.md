# A column's default kept a function's old default argument

Status: current.
Subject: Functions and triggers (bug).

**How it showed.** In an independent check `DEFAULT vat()` stored 19 after `CREATE OR REPLACE` had made the parameter's default 21.

**The cause.** A stored call holds all its arguments, also those that were left out.

**The fix.** Such a replacement gets 2BP01, with the steps to take. PostgreSQL allows it.
To follow PostgreSQL, a stored call would have to record what was left out, and dumps would have to print it so that it finds the same overload. That was not tried.

**The cost.** The refusal also comes if the column's default spells every argument.

**The test** is `TestAColumnsDefaultNeverHasAnOutdatedArgument`.

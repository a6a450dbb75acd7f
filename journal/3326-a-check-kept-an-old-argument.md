# A check kept a function's old default argument

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. `CHECK (fits(x))` accepted a row for which `fits(x)` was false, after the default of a parameter had been replaced.

**The cause.** A stored call holds all its arguments. The guard against that looked only at columns' defaults, and not at checks and indexes.

**The fix.** A changed default makes a new edition of the function, as a changed body does. So the same test of stale copies refuses it, also where another function's body has the call.

**The cost.** The refusal, 2BP01, also comes if the call gives every argument.

**The test** is `TestACheckOrAnIndexNeverHasAnOutdatedArgument`.

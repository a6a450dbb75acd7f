# Right uses of TG_ARGV were refused

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: since 3072, `ANY (TG_ARGV::int[])`, `unnest(TG_ARGV::int[])` and a subscript of `y || TG_ARGV` got 0A000.

**The cause.** The binder knew neither who reads a cast, nor whether `y` is empty.

**The fix.** A cast right under `ANY`, `ALL` or `unnest` may drop the beginning. Beside such an array, a plan's key says which variables have elements.

**The test** is `TestFunctionsKeepTheirPlansAndArguments`.

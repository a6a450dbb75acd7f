# A time over an hour into an increment was refused

Status: current.
Subject: Backups, restores and undo (bug).

An independent check found that `restore --at` blamed a shift of the clock for any time more than an hour after the run before it, and advised a wrong timestamp.
The distance from a link was cut to an hour, against overflow. That was harmless until the check of both ends of an increment began to use it. The bound is now fifty years.

Test: `TestATimeHoursIntoAnIncrementIsFound`.

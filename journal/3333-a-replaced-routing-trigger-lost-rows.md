# A replaced trigger that routes rows lost them

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. A `BEFORE INSERT` trigger wrote each row to another table, under a handler, and returned NULL. A migration gave it another function, and made a column there `NOT NULL`. A running `INSERT` was acknowledged without its later rows.

**The cause.** [3401](3401-a-handler-ended-an-error-of-outdated-code.md) took it that a replaced trigger fails the commit. It does only if the block has written a row of its table.

**The fix.** A call's code is outdated too once the triggers of a table that its plans write have changed. Tables that it only reads do not count, so a reader gets no 40001 from that.

**The test** is `TestAReplacedTriggerThatRoutesRowsLosesNone`.

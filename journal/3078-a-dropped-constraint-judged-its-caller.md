# A constraint that a function had dropped judged its caller

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. A statement keeps the definition that it began with. `ALTER TABLE` in its function gets 55006, but `DROP FUNCTION ... CASCADE` reached a check without naming the table.

**The fix.** A `DROP ... CASCADE` in a function gets 0A000 if a table that a running statement writes has fewer constraints after it. The right answer would need a running plan to change its table.

**The cost.** Another session's drop of a constraint of that table, in that same moment, causes the refusal too.

**The test** is `TestCornersWithoutARightAnswerAreRefused`.

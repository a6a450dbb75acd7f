# A stored ROW went by position after its table had changed

Status: superseded by [4350](4350-ddl-compares-what-a-text-means.md).
Subject: Functions and triggers (bug).

**Found by** an independent check: after `ALTER TABLE r DROP b, ADD d text`, the body `RETURN ROW('b', 'c')::r` gave `b` to the column `c`. After either command alone, the call failed.

**The cause.** The body is text, and is bound again for each call. PostgreSQL keeps the columns' numbers.

**The fix.** To add or drop a column gets 0A000 while a `RETURN` body, a parameter's default or a `WHEN` spells out a row of the table. `NULL::r` does not count.

**Not chosen.** To keep the columns' numbers beside the text would leave a dump wrong. To rewrite the text needs the routine and the table to change in one step, but a job publishes the table alone.

**The test** is `TestCornersWithoutARightAnswerAreRefused`.

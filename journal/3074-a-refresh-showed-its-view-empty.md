# A function found a materialized view empty during its REFRESH

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. `REFRESH` truncates the view and then runs its query. In PostgreSQL a function in that query reads the old rows.

**The fix.** Such a read gets 0A000, and the view keeps its rows. The right answer needs two definitions of one table in a transaction, or the whole result in memory. Neither was built.

**The test** is `TestCornersWithoutARightAnswerAreRefused`.

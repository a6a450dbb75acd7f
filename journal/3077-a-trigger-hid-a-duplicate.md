# A trigger hid a duplicate

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. An `INSERT` wrote a duplicate, the `BEFORE` trigger of its next row deleted one of the two, and the check at the statement's end found nothing.

**The fix.** Before a nested statement that may write a table of its caller, the caller checks the rows that it has inserted since the last such check. If a handler catches the 23505, the statement's end raises it again.

**A wrong guess** was that this suits every key that is not deferred. PostgreSQL checks a deferrable one at the statement's end, so that is left out. So are updates, which here may pass through a duplicate.

**The cost** is a round trip for each row whose `BEFORE` trigger writes the same table, or runs a query that calls a routine. One that only writes a log pays nothing.

**The test** is the script `test/sql/testdata/portable/function_corners`.

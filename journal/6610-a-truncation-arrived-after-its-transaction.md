# A truncation arrived after the rest of its transaction

Status: current.
Subject: The change feed (bug).

A reading of the code found it, and `TRUNCATE t; INSERT INTO log ...` showed it. The feed sent a new primary index at its install, unless the commit had a transcript for another reason.
Now every published table that gets one is transcribed if the transaction has any row. That costs a header, and no second copy of the inserts ([6600](6600-size-changes-no-answer.md)).
The test is `TestABlockArrivesWholeAndAsItWasWritten`. `TestANameThatPassesOnLosesNoChange` expected the late truncation, and now has the same changes in their new order.

A `SET LOGGED` alone still arrives just before its transaction's writes, and a volatile default's updates just after.

The same reading feared that a subscriber keeps old rows when a table takes a dropped one's name. It does, and so does one of PostgreSQL: `TestATableThatTakesADroppedOnesNameArrivesAsInPostgres` compares the two.

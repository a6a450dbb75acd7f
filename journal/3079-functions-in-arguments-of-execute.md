# A function in an argument of EXECUTE got 42883

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. The arguments were bound without routines, and computed without a session.

**The fix.** An argument that may call a routine runs as a nested `VALUES`, with the usual checks of privileges.

**The cost.** PostgreSQL's statement does not see what its arguments have written, and ours would. So that gets 0A000 if the statement reads a table or calls a routine.

**The tests** are `TestCornersWithoutARightAnswerAreRefused` and the script `test/sql/testdata/portable/function_corners`.

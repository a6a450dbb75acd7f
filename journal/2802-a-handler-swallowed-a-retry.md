# A handler swallowed the error that asks for a retry

Status: current.
Subject: Functions and triggers (bug).

An independent check dropped a column of an audit table while an `INSERT` ran. The audit trigger had `EXCEPTION WHEN OTHERS THEN RETURN NEW`. The statement committed all its rows, and only the first few audit rows.

A call gets 40001 if it would use both sides of a migration, and the node then runs the statement again. But the handler caught that error, for every later row. So the fix that brought the error had made this loss.
The kind is wider: we give 40001 in a score of places where PostgreSQL waits and succeeds, such as a lost lock or a rewrite. No body that was written for PostgreSQL expects those.

To mark each such error would miss the next one. So the rule lists the exception: a handler sees only a concurrent update above `READ COMMITTED`, and what the body raises itself.

Tests: the case `guarded` of `TestACallNeverMixesTheTwoSidesOfAMigration`, and `TestAHandlerCatchesAConcurrentUpdateAtRepeatableRead` for the exception.

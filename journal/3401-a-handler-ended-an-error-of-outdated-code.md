# A handler ended an error of outdated code

Status: current.
Subject: Functions and triggers (bug).

**Found by** a reading of the code, after [3329](3329-a-handler-swallowed-a-migration.md). A migration made an archive's column `NOT NULL`, or renamed an enum's label, and replaced the trigger's body to match. A running `DELETE` went on with the old body, whose handler caught 23502 or 22P02. The row was in neither table.

**The cause.** That fix knew only errors of class 42. Old code can fail on a new schema with any error.

**The fix.** No handler gets an error once a body that the call has used is replaced, and some relation or type has changed as well. The statement gets 40001, and a lone one runs again.

**Rejected.** To ask only whether a used table has changed would fail every block that catches `unique_violation` beside an `ADD COLUMN`. The first form also compared triggers, but the test showed that a replaced one already gives 40001. That was wrong: see [3333](3333-a-replaced-routing-trigger-lost-rows.md).

**The cost.** The two changes may be unrelated, and the error may be one that the new code would have too. Without a handler, such a statement still gets the error itself, and loses nothing.

**The test** is `TestAHandlerEndsNoErrorOfOutdatedCode`. It also shows that either change alone fails no block.

# A trigger deleted a duplicate before it was checked

Status: current.
Subject: Functions and triggers (bug).

**How it showed.** In an independent check an `INSERT` had a duplicate key, and a later row's trigger deleted it. There was no 23505. The stored row was invisible for the rest of the transaction, and back after the commit.

**The cause.** Keys are checked when the statement ends, and only those of rows that are still there. The deletion hid the stored row, and committed nothing.

**The fix.** The statement also checks the key of a row that it has both inserted and deleted.

**Test.** `TestATriggerCannotDeleteADuplicateBeforeItIsChecked`.

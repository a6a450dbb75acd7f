# FOR UPDATE showed half of a commit after a rewrite

Status: current.
Subject: Bugs that independent checks found.

**How it showed.** In an independent check a join with `FOR UPDATE` waited for a transfer, while one of its tables was rewritten. It returned that table's old balance with the other's new one.

**The cause.** The waiter got its lock in the old primary index, and the transfer had committed to the new one.

**The fix.** A statement that has met a change from after its snapshot already confirms its locks at its end. It now also checks that their indexes still hold the rows, and does so too before it reports an error that depends on rows.
Our first version missed the errors, and gave a false division by zero.

**Test.** `TestAStatementThatWaitsForARowAcrossAMigration`.

**The cost.** In a block such a statement gets 40001. By itself it is run again.

# FOR UPDATE showed half of a commit after a rewrite

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a join with `FOR UPDATE` waited for a transfer, while one of its tables was rewritten. It returned that table's old balance with the other's new one.

**The cause.** The waiter got its lock in the old primary index, and the transfer had committed to the new one.

**The fix.** A statement that has met a change from after its snapshot already confirms its locks at its end. It now also checks that their indexes still hold the rows, and does so too before it reports an error that depends on rows.
Our first version missed the errors, and gave a false division by zero. A second check then found a false 23505, and a deleted row that was returned, with no newer change in sight.
So the check now also precedes any such error, and ends any statement that returns locked rows. While the table is offline it asks etcd, so that a statement which has only just met the end of a rewrite does not fail.

**Test.** `TestAStatementThatWaitsForARowAcrossAMigration`.

**The cost.** In a block such a statement gets 40001. By itself it is run again.

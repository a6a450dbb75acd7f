# A child that a BEFORE trigger adds fails its parent's delete

Status: current.
Subject: Transactions, isolation and locks (bug).

A new test for [6950](6950-a-bulk-job-read-through-a-key.md) found it, in a plain statement. A `BEFORE DELETE` trigger inserts a child of its own row, under `ON DELETE CASCADE`. PostgreSQL 15 deletes both.
Here the statement gets 23503, and changes nothing. The cause has not been traced, and the bug is open. `TestKnownBugAChildThatATriggerAddsFailsItsParentsDelete` shows it.

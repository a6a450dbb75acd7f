# A rewrite differed between unlike machines

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. With `USING exp(x)` on an indexed column, and one node without FMA, the index kept 49 of 1,000 rows that were deleted during the job.

**Cause.** Each node converts the old row to find the entry to remove, and the last digit of `exp` depends on the processor.

**Fix.** Such a conversion carries its gateway's fingerprint. A node with another one derives nothing, also for a replaced row: its write commits, and fails the job with 55000.
A conversion that needs only a named time zone carries only the checksum of the zones' rules, so that it works on mixed processors.
To refuse these functions always, as an index does, would have taken a released feature from clusters of like machines.

At first that was all, and the job failed at the first row that the odd node met, which can be late. So the registry now has each node's fingerprint, and the statement is refused at once.

**Cost.** Two fields in format 6. Unlike machines cannot run the conversion on an indexed column, nor can a cluster during its upgrade.

**Test.** `TestAnUnlikeMachineConvertsNoIndexedColumn`.

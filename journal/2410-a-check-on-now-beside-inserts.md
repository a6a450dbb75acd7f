# A check on now() could not be added beside inserts

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. `ADD CHECK (created <= now())` and `VALIDATE CONSTRAINT` always got 23514 under traffic, with no unfit row.

**Cause.** `now()` was fixed at the statement's start, and rows that were written during the job are younger.

**Fix.** A row passes if it meets the check at the statement's time, or else at that of whoever judges it: the writer's transaction, or the job's clock.
The second alone would fail `CHECK (starts >= now())` for a row that was fit when it was written. A version's timestamp will not do, since it is not on the wall clock.

**Limits.** A job's node whose wall clock is behind a gateway's can still find a fresh row to be in the future. An old node has no time in a job, so during an upgrade the old rule holds.

**Test.** `TestACheckOnNowIsAddedBesideInserts`.

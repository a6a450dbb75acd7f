# A failing new column refused writes

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. While `ADD COLUMN n smallserial` was running out of numbers, other clients' inserts got its 2200H, for a column that never came to exist.

**Cause.** Every commit computes the new volatile defaults of its rows, and returned their errors. A check or a conversion has an index at whose gate a write can object. A default had none.

**Fix.** The alteration has a `FillGate`. A commit whose default raises a data error leaves the row without it, and objects there. The gate closes with the job's others, or with its block's commit. From then on such a write is refused.
To commit the row and leave it to the job is not safe: the job may have passed that key. An empty index would have given a gate, but also a second scan.

**Cost.** One more schema version and one small transaction for a job that builds nothing. A JSON field in format 6, so during an upgrade the write is still refused.

**Test.** `TestAWriteFailsTheNewColumnWhoseDefaultItCannotCompute`.

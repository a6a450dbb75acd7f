# A prepared COPY TO failed after DDL

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** an independent check of the fix in 3510. A named `COPY t TO STDOUT` got 0A000 at each execution after `ADD COLUMN`. PostgreSQL sends the new columns.

**The cause.** A statement of an earlier transaction keeps the types that its client was told. But a `COPY` describes its columns only when it runs.

**The fix.** A `COPY TO` of text or CSV without parameters is inferred again whenever it was prepared. That costs a look in the plan cache at each execution after DDL.

**What is left.** A binary one still gets 0A000, on purpose: its client may have looked up the types, and would misread the values.

**Test.** `TestAPreparedCopyToFollowsItsTablesColumns`.

# A backup was resumed from another database

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check of [3510](3510-ddl-stopped-a-chain-of-backups.md). `backup --incremental` with a connection string that named another database deleted an interrupted backup, and blamed DDL. That was our regression.

**The cause.** Only the list of definitions refuses another database, and a resumed run does not read it. Its `COPY` found no table, or another of that name, which it took for DDL.

**The fix.** A run checks its database before it resumes.

**What we undid.** At first a run also removed only a backup that it had begun itself. A second check showed the price: one interrupted nightly backup, whose snapshot then expired, stopped every later one.
So a run against a copy of the cluster that lacks the snapshot can still remove an unfinished backup. That costs only its work.

**Test.** `TestAnInterruptedBackupIsKeptWhileARunCouldResumeIt`.

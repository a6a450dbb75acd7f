# A backup was resumed from another database

Status: current.
Subject: Bugs that independent checks found.

**Found by** an independent check of [3510](3510-ddl-stopped-a-chain-of-backups.md). `backup --incremental` with a connection string that named another database deleted an interrupted backup, and blamed DDL. That was our regression.

**The cause.** Only the list of definitions refuses another database, and a resumed run does not read it. Its `COPY` found no table, or another of that name, which it took for DDL.

**The fix.** A run checks its database before it resumes. And it removes only a backup that it has begun itself, since a copy of the cluster that lacks the snapshot would mislead it too.

**The cost.** If a chain's full backup is interrupted and then spoiled, its files must be removed by hand, as before 3510. The error names them.

**Test.** `TestAnInterruptedBackupOutlastsARunThatCannotResumeIt`.

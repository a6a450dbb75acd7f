# A later cascade ran for an open deletion

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check kept the deletion of a parent open while a key with `ON DELETE CASCADE` was added. The commit deleted the children, which no statement had asked for. In PostgreSQL the `ALTER` waits and fails.

F4 allowed that. Now a commit only searches for the children of a key that is newer than its first write, and gets 40001 if an action would change one (`missesAction`). It is a case of [6210](6210-a-backfill-shuts-out-older-writers.md), and of `TestAnOpenTransactionDoesNotSlipPastAMigration`.

# A backfill missed the row of an open transaction

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check kept an insert open across `ADD COLUMN` and the `UPDATE` that filled the column from an old one. All committed, and the value went with the old column. A rename and a change of units left mixed units.

The insert followed the change, and nothing told it of the `UPDATE`. Now it gets 40001: [6210](6210-a-backfill-shuts-out-older-writers.md). The test is `TestAnOpenTransactionDoesNotSlipPastAMigration`.

# A restore gave default privileges, and took REPLICATION away

Status: current.
Subject: Backups, restores and undo (bug).

An independent check restored one table into a cluster with default privileges, and a user could read a table that had always been closed to her. A whole restore and `copy_as_of` did the same. A reading showed that the restore's own tables got them too, and one of those holds statements that it runs. To revoke afterwards would leave the table open during its load, so these sessions now set `ledgerline.no_default_privileges`.

The same check restored as a user with `REPLICATION`, and lost that: the rewritten `CREATE ROLE` kept only `CREATEDB`. See [6510](6510-a-copy-must-read-back-like-its-source.md).

Tests: `TestARestoreGivesOnlyTheBackupsPrivileges` and `TestARestoreFailsIfTheClusterDoesNotReadBackLikeTheBackup`.

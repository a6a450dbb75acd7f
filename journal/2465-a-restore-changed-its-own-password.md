# A restore changed its own password

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. The user that restored was in the backup with another password. The restore ended with 28P01, and the same command could not go on.

**The cause.** Users got their attributes in one order, whoever restored, and any statement may need a new connection.

**The fix.** The users of `--dsn` get theirs in the transaction that drops the marker, and are superusers until then. If that transaction's reply is lost, a refused login shows that it has committed.

**The test** is `TestARestoreChangesItsOwnUserLast`. It does not lose the reply.

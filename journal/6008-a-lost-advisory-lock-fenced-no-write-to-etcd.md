# A lost advisory lock fenced no write to etcd

Status: current.
Subject: Transactions, isolation and locks (bug).

A reading of the code found that a lock's deadline bound only commits on the shards. DDL without rows, grants and `setval` take effect in etcd. With a holder's node paused just before those writes, all five statements of the test took effect under the next holder (L1).

| Option | Verdict |
|---|---|
| Give such DDL a commit point on the shards, as `NOTIFY` does | Every step of every migration tool would take more versions. It does nothing for `setval` or `CREATE INDEX`. |
| **The write requires the keys of the session's lease and locks** | Chosen. The next holder has the lock only after one of them is deleted, in the same etcd, so no clock is involved and it costs no call. |

Every job is recorded in one place, so a new kind of DDL is fenced too. A sequence's server gets the keys with the request, from format 8 on.
A job that was recorded in time goes on without its session, as any job does. Beyond 119 locks the rest are covered only by the lease's key, which is enough for a failed node.

The test is `TestAPausedHolderChangesNoDefinitionOrSequence`.

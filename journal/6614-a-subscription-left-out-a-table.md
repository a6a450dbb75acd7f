# A subscription silently left out a table

Status: current.
Subject: The change feed (bug).

An independent check subscribed as a user without `SELECT` on one published table. `pg_publication_tables` hid it, so the subscriber dropped its changes.
A user with `REPLICATION` now sees every published table there, since the stream shows them anyway. The test is `TestASubscriberLearnsOfEveryPublishedTable`.

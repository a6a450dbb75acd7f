# A failed `DISCARD ALL` gave a session to the next client

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check put pgbouncer in front of a client that made a temporary table and then set its session read-only. `DISCARD ALL` failed with 25006, and its rollback brought the settings back.
pgbouncer ignores that error, so later clients had the table and the tenant's setting (N3).

The drop of the temporary schema is now allowed in a read-only transaction, as in PostgreSQL. It can still fail here, since it needs etcd, so a `DISCARD ALL` that fails ends its session with 57P01.
To abandon the schema to the background, as a session's end does, could not fail. But the tables would outlast the statement, and block a `DROP ROLE` or `DROP TYPE` that follows it.

The test is `TestDiscardAllResetsASessionOrEndsIt`.

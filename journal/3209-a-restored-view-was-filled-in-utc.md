# A restore filled materialized views in UTC

Status: current.
Subject: Backups, restores and undo (bug).

An independent check set a database's time zone, and made a view of sums by day. After a restore the sums lay on other days.

A backup holds no rows of such a view. The restore refreshes it, in a session that forces UTC for the sake of `COPY`.

The refresh now carries those settings of its database, and of all roles, that can change a value. Timeouts and the like are left out, since they could only fail it.
The settings of the session that last refreshed the view are stored nowhere, and PostgreSQL's dump loses them too.

Test: `TestAMaterializedViewIsFilledUnderItsDatabasesSettings`.

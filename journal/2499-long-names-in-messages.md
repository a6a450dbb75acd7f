# Names in messages are cut as those in SQL are

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check found that psycopg's cursor with a name of 64 bytes got 34000. The parser cuts a name to 63 bytes, and the protocol's messages did not.
Now both do. So two names that begin with the same 63 bytes are one, as in PostgreSQL.

Test: `TestALongNameIsTheSameInSQLAndInAMessage`.

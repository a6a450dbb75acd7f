# A backfill after SET DEFAULT missed an open insert

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check ran `ADD COLUMN`, `SET DEFAULT` and a backfill of the NULLs beside an open insert, which then committed a NULL. In PostgreSQL each `ALTER` waits for it.

The commit looked only at volatile defaults. It now gets 40001 if an inserted row has NULL in a column that has got a default since the transaction first used the table. Our first guess was to look only at columns that the row lacks, but an insert between the two `ALTER`s is missed just the same.
To store the default instead would be wrong where the client has written or read the NULL. The cost: such a block fails even if no backfill follows.

A row that has the earlier of two defaults still commits. It has the value that PostgreSQL gives it, but an `UPDATE` that follows the change does not see it.

Test: `TestAnOpenInsertMissesNoDefault`.

# An open insert missed a volatile default

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check added a column with `DEFAULT gen_random_uuid()` beside an open insert, and then dropped or changed the default. The row committed with NULL, or with the later default.

The commit filled the row from the column's present default. It now gets 40001 if that is gone, or if `Column.LaterDefault` says that it is another. We did not keep the first default instead, since the sequences that it draws from may have been dropped.
During an upgrade the field is not set, so only a dropped default is noticed.

A second check changed the column's type after the drop, which clears `Filled`, and the NULL was back. A row that follows a conversion now looks at `LaterDefault` too.

Test: `TestAnOpenInsertMissesNoDefault`.

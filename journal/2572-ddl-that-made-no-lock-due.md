# SET SCHEMA and a cascade made no lock due

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a block began with `ALTER TABLE SET SCHEMA`, or dropped a type, sequence or function with `CASCADE`. It then copied the table and dropped it. Rows that others had committed meanwhile were gone.

**The cause.** `ddl.Locks` lists locks by syntax. It lacked `SET SCHEMA`, and cannot know where a cascade ends.

**The fix.** `SET SCHEMA` is in the list. After a cascade, a lock becomes due on every table that the statement has changed.
Our first version took every table that the block had changed. An independent check found that a renamed index then kept its table's writers out.
We did not apply that to all DDL: an index's name and an owned sequence are part of their table's definition here, and PostgreSQL keeps no writer out for those.

**Test.** `TestABlockHasTheLocksThatItsWorkReliesOn`, in its cases of a new schema and of cascades.

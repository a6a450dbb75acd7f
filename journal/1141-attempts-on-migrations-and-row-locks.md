# Attempts on the fixes for migrations and row locks

Status: current.

An independent check tried 992 to 994 on running clusters beside PostgreSQL 15. What broke is in [1140](1140-a-block-forgot-what-it-had-altered.md).

**Random migrations.** Each block has some DDL, a copy, unrelated jobs and savepoints, and a statement that discards. The copy is by `INSERT`, `UPDATE`, `CREATE TABLE AS`, `USING`, `ON CONFLICT`, `COPY`, a cursor or the client,
through views, subqueries and `WITH`. It ran alone, and then with an insert, an update or a deletion in each gap, some of whose transactions stayed open over the next statements.
A write counted as lost if it was gone here, and PostgreSQL kept it or made it wait. Alone, every block that ran gave PostgreSQL's rows and columns. The others got 0A000, or 25001 above `READ COMMITTED`.

**Locks, foreign keys and kills.** Three nodes ran for two minutes with 350 changes of type, growth from 2 shards to 8, and 18 kills. `FOR UPDATE` served as a mutex 5,672 times with no second holder, and 2,174 searches found no orphan.
Each kill hit the gateway at a random moment of a statement that keeps old values. No value was lost. Five of 54 tables that nobody else had written were left with `former_column_N`, for the user to drop.

**Only read:** 990, 991, 1010 and 1011.

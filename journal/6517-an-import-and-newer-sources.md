# An import broke the writes of PostgreSQL 18, and its check missed MERGE

Status: current.
Subject: Backups, restores and undo (bug).

An independent check followed PostgreSQL 18. That release refuses to update a published table whose replica identity has a generated column that is not published, so the application's writes failed. The publication now has those columns, and the import drops them from each change.

The same check saw that a source's `transaction_timeout` ended an import, that a virtual generated column gave a bare syntax error, and that `--check` passed a trigger with `MERGE`, since `pg_dump` has bodies taken unread. The import now lifts that timeout, names such columns, and has `--check` plan the statements in each routine's body. To make the routine again with `check_function_bodies` on was not enough, as that reads only the outline of PL/pgSQL.

CI has only PostgreSQL 15, so the cases of 17 and 18 were run outside it, and have no test. The last has `TestACheckOfAnImportReadsTheBodiesOfRoutines`.

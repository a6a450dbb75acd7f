# An open block undid a demotion

Status: current.

**How it showed.** A superuser ran `BEGIN; ALTER USER boss SUPERUSER`, which changes nothing. The administrator then made it `NOSUPERUSER`, and that returned. It went on reading every table in its block, and after its `COMMIT` was a superuser again.
A block could likewise commit `CREATE USER accomplice SUPERUSER` or `DROP TABLE` after the demotion, and silently undo a new password or a `REVOKE`. A cursor that was declared before the demotion called a superuser's functions when it was fetched.

**Cause.** A transaction's changes to roles are made again on top of each later version, and unlike those to tables they never conflicted. And DDL was authorized only when its statement ran.

**Fix.** Such a change fails with 40001, at the next statement or at `COMMIT`, if another has changed the same role's attributes or its privileges on the same table. Grants on different tables do not conflict, since migrations make those side by side.
A block in which a superuser has run a statement goes on, and commits anything, only while that user still is one. Both checks are made at the gateway, so no format changes. A `COMMIT` that overlaps the other statement can still succeed, as a single statement could.

**Test.** `TestASecureCluster/open_blocks_undo_no_change`.

**Cost.** Of two blocks that grant on one table to one role, the second to commit must be run again. PostgreSQL fails that one too. A demoted user's open block gets 42501 even for what it may still do, which PostgreSQL allows.

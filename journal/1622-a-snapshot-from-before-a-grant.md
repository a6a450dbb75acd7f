# A made-up snapshot showed rows from before a GRANT

Status: current.

**How it showed.** An independent check deleted a row, created a user, and granted it `SELECT`. The user subtracted a little from `ledgerline.snapshot()`, imported that, and read the row.

**The cause.** A snapshot is a plain timestamp, and privileges were checked only as they are now.

**The fix.** Each node notes when it first leases a version in which a role exists, has `SELECT` or owns a relation, or in which a view has its present definition (`catalog.Readers`).
At an imported snapshot from before that, a user that is no superuser gets 72000. The node keeps its old lease until that time has passed, so a snapshot that is taken after `GRANT` returns is good on every node.
Superusers, and so `pg_dump` and backups, are not affected.

PostgreSQL's rule, that only an open transaction's snapshot can be imported, would have ended the documented reads at `ledgerline.last_commit()`. Times in the catalog would have needed a new format.

**Tests.** `TestASnapshotShowsNothingFromBeforeAPrivilege` and `TestReadersTrustNothingFromBeforeAMissedVersion`.

**The cost.** A node that has restarted, or has missed a version, refuses such users the snapshots from before that. A schema change that gives somebody a right may wait for the clock's uncertainty once more.
Each version costs a node a pass over the roles and tables. No format changes. During an upgrade, the nodes of the last release still allow the read.

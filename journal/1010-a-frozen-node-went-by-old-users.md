# A node that was frozen went by its old users and tables

Status: current.

**How it showed.** A node was frozen with all its clocks. Meanwhile a superuser was demoted and given a new password, and a view was created. Before the node had heard from another, it accepted the old password.
It let that user create a superuser, alone or by the `COMMIT` of an open block, and fetch from a cursor. And it said that the view did not exist.

**Cause.** [880](880-confirm-the-time-before-each-statement.md) confirms the time where a timestamp is taken. These answers need none, and rest on the schema lease alone.

**Fix.** The time is also confirmed before a login, before a statement without a plan is authorized, before DDL commits, and before a portal goes on. It is confirmed after an error in planning too, and if the schema
has changed by then, the statement is planned again. As for the system views, etcd's answer is enough.

**Test.** `TestANodeThatWasFrozenGoesByNoOldCatalog`.

**Cost.** A round trip for each of those, so also for each `FETCH`. A node that reaches neither another node nor etcd refuses logins after 10 s, where it accepted them until its lease ended.

**Left as it is.** `COMMIT` checks that its user still exists just before the confirmation. So on such a node a user who has been dropped can commit rows that were written before, as PostgreSQL always allows.

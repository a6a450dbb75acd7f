# A former owner kept its grants

Status: current.

**How it showed.** An independent check ran `GRANT ALL ON t TO app`, made `app` the owner, and then gave the table to another role. `app` could still read and delete. In PostgreSQL it cannot.
While it was the owner, no ACL showed that grant, and [no `REVOKE` could remove it](1621-a-revoke-from-the-owner.md).

**The cause.** `OWNER TO` changed the table, and grants are kept with the role.

**The fix.** `OWNER TO` revokes the former owner's grants on the relation, in the same transaction.
A job that alters a table changes no role. So if there are such grants, an `ALTER TABLE` with both `OWNER TO` and a subcommand that visits the rows gets 0A000.

**Test.** `TestAFormerOwnerKeepsNoPrivilege`.

**The cost.** That statement must be written as two. A role that should keep a privilege needs a `GRANT` after the change of owner, as in PostgreSQL.
No format changes. Grants that were kept before the fix stay, as do those kept by an `OWNER TO` on a node of the last release; the ACL shows them.

**An independent check** found no fault with materialized views, several subcommands, savepoints, roles and tables that a block creates and drops, a backup and its restore, or a replay of `pg_dump` in one transaction.

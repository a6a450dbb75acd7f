# A REVOKE from the owner did nothing

Status: current.

**How it showed.** After `ALTER TABLE audit OWNER TO app`, `REVOKE DELETE ON audit FROM app` succeeded, and `app` could still delete. PostgreSQL obeys it.

**The cause.** An owner has every privilege by being the owner, and `REVOKE` changes only what has been granted.

**The fix.** The statement gets 0A000 and changes nothing, also if the owner's table is one of `ALL TABLES IN SCHEMA`. The hint names the way that works: another owner, and a `GRANT`.
To obey it, the catalog would have to store an owner's privileges, and nodes of the last release would ignore them during an upgrade.

**Test.** `TestARevokeFromTheOwnerIsRefused`.

**The cost.** A script that revokes from an owner other than the administrator now stops there.

# A REVOKE takes effect with its transaction's rows

Status: current.

**How it showed.** In an independent check, one block revoked a user's `SELECT` and stored a secret. The user read the secret in 10 of 10 tries.

**The cause.** The rows commit at the gate, and the roles are installed some versions later. The table was in service meanwhile.

**The fix.** If a block changes a role, an owner or an existing view, its job reserves the tables that it has written as offline, until everything is installed.

**Test.** `TestBlocksWithDDL/access`.

**The cost.** Statements on those tables wait during such a `COMMIT`: for milliseconds, or up to a lease period if a node fails just then. The job's record has a new field, only in version 3.

**Not chosen.** To have users wait while the roles are reserved would miss owners and views, and would hold up every table.

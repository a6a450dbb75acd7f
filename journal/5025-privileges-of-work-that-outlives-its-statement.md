# Work that outlives its statement keeps no privilege, and lends none

Status: current.
Subject: Security and operations (bug).

**The problem.** An independent check tried this round's features as a plain user, on a secure cluster. The new views and functions refused it. Three things did not.

| Promise | Fault |
|---|---|
| X10 | An expiry job runs as its table's owner. For the administrator's table it ran a child's `AFTER` triggers, their conditions and its defaults as the administrator, so `ALL` on a table with a `ttl` was enough to become a superuser. A dropped user's table passes to the administrator, and its triggers then ran likewise. |
| X10 | `SET DEFAULT` evaluated the child's default as whoever deleted the parent. PostgreSQL does that as the child's owner. This fault is older than expiry. |
| X6 | A feed's stream asked for `REPLICATION` only when it began. It went on sending rows after `DROP USER`, `NOREPLICATION` and `REVOKE CONNECT`. A session that had run `LISTEN` went on getting notifications likewise. |

**The rule.** A table's code runs with the privileges of whoever chose to run it, and nobody chooses an expiry. So that job confines another user's table to that user, as `REFRESH` does ([`attached_code.go`](../internal/sql/attached_code.go)).
If that user has been dropped, the trigger fails, and the job counts the row among those that it could not delete, until the table has a new owner. A stream asks again before each period, under a schema that is at least as new as the period's commits. A listener is checked before each delivery, under its node's newest schema, and is disconnected if that refuses it.

| Option | Why not |
|---|---|
| Refuse to drop a role that owns a table with a `ttl`, as for a `SECURITY DEFINER` function | Our first plan. It covers only one of the ways in: the next probe found the children. |
| Run each function of an expiry as the function's owner | A user's trigger could then call the administrator's functions as the administrator. |
| Confine the job's own table too | A trigger could no longer set a flag for a later one, and nothing is gained. |
| Have the stream check only the node's newest schema | A node that was frozen has an old one, and may still read new commits. |

**A wrong guess.** The stream's test first had a dropped user, and failed after the fix too. Without certificates a name that is no user's stands for the administrator, so that case can be shown only on a secure cluster. It was, by hand.

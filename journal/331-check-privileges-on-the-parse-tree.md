# Keep users in the catalog, and check privileges on the parse tree

Status: current.

## Where users are stored

A REVOKE that has returned must hold on every node, also on one that is cut off. That is the problem that schema leases solve already. So roles are catalog records, and GRANT is a job with one transition.
The alternatives were a key in etcd with a watch, which can stall silently, and a system table, which costs a read for every statement or else a cache with the same problem.
The price is that a node needs a lease to check a password, and that each statement about users takes a schema version. The administrator's certificate is therefore accepted over HTTP without the catalog.

## Where they are checked

PostgreSQL lists the tables in the plan, and checks that list when the executor starts. We check the parse tree instead, before planning and again before each execution, for three reasons:

- The planner's errors ("column x does not exist", "operator does not exist: text + integer") describe a table before there is any plan.
- The planner was being rewritten at the same time. A table that a new kind of node forgot to list would have been readable by all. The tree is walked by reflection, so a new clause cannot be missed.
- Plans stay shared among users. Putting the user into the plan cache's key would have made two users of one query evict each other's plan.

What the walk finds depends only on the text, and is cached with the parsed query. A superuser's statement is never walked, and costs one map lookup.

The tree does not say what a name refers to, so the check is stricter than PostgreSQL's in three cases, which [SECURITY.md](../docs/SECURITY.md#users) lists. Resolving scopes here would have made a second binder, which could disagree with the first.

Kinds of statement, system views and system functions are for superusers unless a list names them. So a feature that is added later starts closed.

## Errors

"Failing row contains (...)" let a user with only UPDATE print any row, by breaking a CHECK on purpose. The detail of every constraint error is now removed in one place, unless the user may read the table that the error names.

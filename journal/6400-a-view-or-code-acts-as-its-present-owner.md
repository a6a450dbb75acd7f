# A view or code acts with its present owner's rights, and an unknown owner has none

Status: current.
Subject: Security and operations.

## The problem

An independent check found sixteen ways to a right that nobody had granted. They had two roots. The owner 0 means the administrator, and an object fell back to it whenever a superuser had made, loaded or replaced it, or its owner was gone.
And each path to an object had its own check, or none.

## The decision

**A view is checked against its present owner, for every reader** ([`access/reach.go`](../internal/sql/access/reach.go)). `View.Checked` and `owner_rights` recorded who had made the view, which is the wrong question. With nothing stored, the upgrade has nothing to convert.
The field stays in the record and is written below format 8: an older node needs it, and both must compute the same fingerprint.

**A dropped owner lends nothing, also in a copy** ([`catalog/owner.go`](../internal/schema/catalog/owner.go)). Backups and dumps name it `pg_dropped_role`, which `OWNER TO` takes from a superuser.

**Whoever names an object passes `User.CheckReach`**, with its schema. What acts later than its statement asks again: a portal by the ids in its plan, and a block's commit by the rights that its edits used ([`sql/standing_rights.go`](../internal/sql/standing_rights.go)).

| Option | Why not |
|---|---|
| Check a superuser's views from the parse tree, as other users' are | It would walk every statement of a superuser, and refuse `CREATE VIEW` over a view whose grants a dump loads last. The plan has the views already, and also the system views that a stored view does not record. |
| In an expiry, run every function as its owner | That makes each function `SECURITY DEFINER`, though it was not written to distrust its caller. So a function only loses a superuser's rights. A table's triggers do run as its owner, and so get that owner's `search_path`, and no temporary objects. |
| Restore a dropped owner by making a role and dropping it | It serves no `pg_dump`, and an interrupted restore would leave the role behind. |
| Name the dropped owner on every object | No dump of such a database would load into PostgreSQL. A plain table lends nothing, so it stays the administrator's. |
| Give an imported `SECURITY DEFINER` routine no owner | The application, which first connects as the administrator, could not call it. It is closed to `PUBLIC`, and named in the output. |
| Have a `GRANT` touch its table, to order it with `OWNER TO` | An index change would then fail the `GRANT`. The change carries its grantor, and `OWNER TO` reserves the roles. |

## Wrong guesses

We took a check at the gateway's commit for enough against a late `GRANT`. The job that installs it can still wait behind `OWNER TO`, so the owner of the jobs checks again. The opposite order leaked too.
We expected the random histories to agree with PostgreSQL once the sixteen were mended. They found [6416](6416-a-revoke-from-an-owner-did-nothing.md) at the first seed.

## What stays

As in PostgreSQL, a trigger or an invoker's function runs as whoever has chosen to write the table or call it, a superuser too. So does an action's trigger on a dropped role's table: its `AFTER` triggers would anyway.
In the expiry of one user's table, a default or a view of another user still calls its functions as the first. In any expiry, those call built-in functions and a superuser's as the job's user. An import fills materialized views as the superuser that imports, since the copy has no other user.
[6954](6954-the-catalogs-listed-every-sequence.md) looks at these again.

## The cost

A statement loops over its plan's relations once more, and a `FETCH` repeats its query's check. Neither was measured. `OWNER TO` from a user waits for a change to roles that is being installed.
A fill by a user that may not lock the parents is limited to one transaction's size.

**The tests** are `TestRandomHistoriesGiveTheRightsThatPostgresGives`, which also restores, dumps and imports its result, and `TestNobodyGetsAnothersRights`.

# A check of the fixes of rights, restores, fills and the notaries

Status: current.
Subject: Security and operations (bug).

Independent checks tried to break the rules of [6400](6400-a-view-or-code-acts-as-its-present-owner.md), [6600](6600-size-changes-no-answer.md) and [6800](6800-the-time-quorum-notarizes-etcd.md). The first four finds came with those fixes, and no release has them.

| What they found | Cause | Now |
|---|---|---|
| A trigger's `WHEN` or a `RETURN` body with a cast to an enum gave 42501 to a user without `USAGE` of the type's schema. | The new check of types was applied to stored, qualified text. | No stored text needs `USAGE`. A case of `TestNobodyGetsAnothersRights` |
| A restore edited a view's string that looked like an old `CREATE VIEW`. | The pattern could match anywhere. | It takes only the statement's head. `TestOnlyAViewsOwnOptionIsDropped` |
| `REFRESH` gets 42P01 for a `regclass` literal that the view's owner cannot see. | It now runs as the owner, and the literal is looked up again. | Open |
| With `--etcd`, `DROP TABLE` hangs while most disks have no byte left. | A notary replaced its file, which takes a block. | Mended: [6021](6021-a-notary-needed-a-free-block.md) |
| After a large refill of a parent, a `REPEATABLE READ` child gets 23503 or succeeds, where a small refill gives 40001. | The new index shows no removals. | Mended: [6023](6023-a-child-missed-the-refill-of-its-parent.md) |
| A second fill of 96 kB rows after a savepoint gets 53200 on an idle node of 256MB. | Not traced. | Open |
| An import succeeds after DDL on the copy alone. | `compareSchemas` skipped the copy if the source was unchanged. | Mended: [6022](6022-an-import-missed-ddl-on-its-copy.md) |
| Rows never expire if the owner lacks `CONNECT` and a trigger uses `FETCH`. | `confirmPortal` lacked the exception for jobs, and so did `NOTIFY`. | All three places now call `checkConnect`. A case of `TestNobodyGetsAnothersRights` |

A last check found three needless refusals, all 0A000, in statements that `6a23687c` runs. They are open:

- `checkSettings` fails a bulk job whose trigger sets a guard to `on` and then to `off`, since that differs from unset. It does so for `SET LOCAL lock_timeout` too.
- A bulk job's subquery with a `LIMIT` over any join is taken to have ties, even if it is ordered by a key of both sides.
- `InInnerWholeRow` is kept by column, so under `ROLLUP` one subquery's whole row refuses another's plain column.

One lead was not traced. In 1 of 13 runs that paused two of three nodes again and again, with `--etcd` and on an overloaded machine, a `SELECT` had no answer 40 s after they woke. `6a23687c` showed that in none of 3.

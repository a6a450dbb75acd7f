# Check the promises with several features on the same tables, and against a twin that is not migrated

Status: current.

Since `8bc4015` Ledgerline has gained `ALTER TABLE`, transactional DDL, foreign keys, advisory locks, sequences, enums, views, splits and routing by range. An independent check, by someone who had written none of them,
listed what the documents now promise and tested that under faults. All figures are measured ([raw results](../bench/results/torture-48001-48200.txt)).
[GUARANTEES.md](../docs/GUARANTEES.md) has the verdicts, and says which check judges each promise.

## The checker passed on code that left orphans

Every run of `ledgerline torture` that finished passed, with new seeds and the variants combined. But the first thirteen ran on a commit that had all the bugs below.
Each variant has tables of its own, so combining `--migrations` with `--foreign-keys` never migrates a table that has a foreign key. Sequences, enums, views and cursors had no workload at all.

| Option | Why, or why not |
|---|---|
| More seeds | They cannot reach a combination that the workload lacks. |
| Migrating the checker's own tables | It would change the workload of the seeds that are kept for the bugs that they found. |
| **An application with invariants, whose tables are all migrated** | Built. It has clients that wait for each other, and faults. It sees only what an invariant states. |
| **Twin tables, of which one set is migrated** | Built. Any statement can be judged, with no model of its answer. It has one client for each set and no faults, and misses a bug that both sets have. |

Both are in [`test/application`](../test/application/doc.go). The twins found three bugs in their first four minutes of running, after the application had passed. None of the four needed a fault.

## What they found

Each is fixed, and has a directed test.

| What went wrong | Why | Found by | Fix |
|---|---|---|---|
| **Orphans.** While a child was given a primary key that begins with its foreign key, deleting a parent neither cascaded nor failed | The search for children took any primary index for readable, and chose the new one, which was still being built | The application | `5d23f6d9` |
| **An action passed over the transaction's own rows.** We saw a false 23503 at `COMMIT`. By our reading, a row could also stay with another parent that had taken the key | The search runs under the newest schema. If the child had been rewritten since the statement began, its buffered rows were still under the old index | The twins | `d74223cf` |
| A false 23505 from a cascade | The reverse: the action wrote to the new index, and the statement checked those rows against the old one | The twins | `ec60658f` |
| **Children moved to the wrong parent.** With two equal `ON UPDATE CASCADE` keys, `SET id = id + 1` moved the children of 1 to 3 | Each key ran its action on what the other had left. A table has two such keys while a migration replaces one | The twins | `ec60658f` |

The second and third now give 40001. The statement could instead convert its rows and go on, but it may still be reading them, and the window is the few milliseconds at the end of a rewrite.

`REINDEX TABLE` during a rewrite also got 0A000 in place of 55006, as [journal 480](480-review-the-third-round.md) found too.

## Our own mistakes

Three runs of the twins failed because the test was wrong. One widened a column that a prepared statement returns, which fails in PostgreSQL too. Two did not expect the refusal of a migration:
40003 from a `REINDEX TABLE` that was cancelled halfway, and 22023 for retyping a column that a cancelled change had left routed by range. We removed that migration, and now expect those errors from migrations only.

For the orphans we first suspected the cascade through a composite key, and then the hidden unique index. Neither was at fault. A single node showed the bug within 0.2 s once we deleted parents *during* the `ALTER TABLE`.

## What is still unchecked

All nodes shared six cores of one machine, at a load of 24 to 184 on its 32 cores, so nothing here says how long anything takes. No run had a large fleet, real power cuts, mixed versions or large tables.
The twins compare Ledgerline with itself. The longer limit on a peer's silence ran under large commits, but no check judges the length of a failover there.

Seed 48021, the only run with large commits on the last commit, has no result. Its nodes logged nothing for 15 minutes, and then its time limit ended it.
The machine had run out of memory, which a simulation beside it had filled after we deleted its files by mistake. The authors then ran the seed once more, on the same server code, and it passed.

# A check of the tests that have changed since `6a23687c`

Status: current.
Subject: Fault tests and the checker.

Between them, two independent checks read each change to an existing test from `6a23687c` to `ed45140c`, and `60b152e3`, as in [1600](1600-a-fourth-check-of-changed-tests.md). The verdicts here rest on reading.
**Five tests had been eased,** and have since been given their strict forms. Two of those lost format 6, beside which this binary still serves, only because `LastRelease` moved on.

## Eased

| Commit | Test | What it lost | The strict form |
|---|---|---|---|
| `44884b3d` | `TestABlockLosesNoWriteDuringAnUpgrade` | Old nodes of format 6 | It runs beside both releases. |
| `44884b3d` | `TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes` | The same. Its check for `OldestServed`, which would have shown that, became `Newest-1`. No other test rolls from `e213b35d` under traffic and builds. | It runs from both releases, and expects each one's version. |
| `1bb6e0b2` | `TestAnUpgradeWaitsForASharerBehindAnotherDatabasesRequest` | It accepted any list of blockers that has the sharer. | It demands the exact list. |
| `1bb6e0b2` | `TestTheNearestBlockersLeadToAllOthers` | It gave way to a walk, which checks no `firstBlocker` and reaches fewer queues. | Both checks run on the walk and on arbitrary queues. |
| `60b152e3` | `TestAlterTable`, "a wait for a widened row" | **The old test was wrong:** a statement by key may start again under the new definition. But `table.confirm-first` takes every case off the path that ships. | The cases also run without the switch. There a statement by key gets 40001, or exactly the new definition's outcome. |

## The behaviour has changed on purpose, and the manual says so

| Commit | Tests | Verdict |
|---|---|---|
| `debb7bbd` | Five tests of a commit that meets a newer foreign key | As strict, and **the old ones demanded the bug** ([6212](6212-a-later-cascade-ran-for-an-open-deletion.md)). Each demands 40001, and all but the moved parents check the action in a retry. |
| `f152b027` | Rivals in a retired index and in a successor | As strict: the same rows go, by their keys. A scan's own 40001 would have hidden a missed rival. That a scan after a mere index change fails no writer is now a case of `TestAnOpenTransactionDoesNotSlipPastAMigration`. |
| `3e4aa558` | `missAWrite`; `lock_timeout` behind a block | As strict. The write must wait and be kept. The block's row is in a second table, and is still counted. |
| `4773ece0` | The same test of `lock_timeout`; a node that lacks a key's column | As strict: the same states and assertions. |
| `5b59c29a` | A name that passes on; spilled rows | As strict: the same changes in their new order. The deletion that was refused must now arrive, and the refusal is tested where it still holds. |
| `9410205c` | The first change's LSN | A property replaces four values of the old formula. That a hot row's LSNs rise in commits from before format 8 is given up ([6303](6303-commits-lie-on-a-grid-and-leave-room.md)). |
| `285c4879`, `bbce3ea4` | A mark on disk; the time quorum's guards | As strict. Silent notaries would have hidden a missing guard, and the real ones have tests of their own. |
| `2af37c82`, `2d944d85` | A view's owner in a backup; a damaged file in a bucket | As strict, and stricter by a count of the uploads. |
| `fee16152` | `TestStatementsThatReachRoutinesWorkInPostgresOrder` | Stricter, with the same draws: `AFTER` triggers join the common log. |

## Others

| Commit | Tests | Verdict |
|---|---|---|
| `201e03cd` | `TestNoChangeAltersWhatAStoredTextMeans` | As strict ([6000](6000-a-newer-postgresql-refuses-more.md)). |
| `44884b3d`, `9ff80aee` | Six tests of an upgrade to format 7; the stored releases | As strict. They keep `e213b35d`, whose archive is unchanged and lacks the new grant. |
| `c10c0a48` | Torture and the simulation | Stricter by `--waits`. No seed of `seeds.txt` gets it, so those keep their workloads. |
| Several | The goldens, the list of a backup's fields, arguments, added cases | As strict or stricter. No existing encoding changes, and no restore needs the four new fields. |

# Functions that a restore could not use

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. Three kinds of backup with functions verified, and were not restored whole.

| Cause | Fix |
|---|---|
| A check or an index copies a function's body under its maker's `search_path`, and a restore has only `public` | The statement adds the schemas of its functions to the path |
| A view came before the view whose rows its function returns | What lacked something is tried again at the end ([2462](2462-a-restore-stops-at-no-refusal.md)) |
| A materialized view was refreshed before its owner had its groups | Memberships come with the roles |

That path is a guess, and an independent check found that it bound a namesake in another schema. So all namesakes that the definition does not use are hidden ([2469](2469-restored-calls-keep-their-routines.md)).
A body that names a type of a third schema without qualifying it still fails. The restore then names that check, and has the rows.

**The test** is `TestDefinitionsThatNeedFunctionsAreRestoredWhole`.

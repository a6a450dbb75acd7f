# A check of restores, undo and the upgrade from format 6

Status: current.
Subject: Backups, restores and undo (bug).

An independent check used real clusters of `e213b35d` and of format 7 as a user would. It found two faults, both in the restore of a backup from before format 7.
They have one cause: **a check that guards new DDL also ran on the definitions of an older backup,** which had been valid, and which the upgrade in place kept.
Each author's test had taken the older state through the upgrade, and only some of it through a restore.

## The two faults

**A view gave another answer after a restore.** The database had `digest(anyelement, text)`, which is no twin of `pgcrypto`'s, and a view that called both.
A restore makes such definitions with every extension in sight, and then creates the extensions ([4301](4301-a-database-has-the-extensions-made-in-it.md)).
`CREATE EXTENSION` was refused, lest it take over the call of the namesake. The restore took that for a twin and exited with 0, and without the extension both calls meant the namesake.
Under `ledgerline.implied_extensions` the calls were bound beside the extension's functions, so there is nothing to take over, and the check is now skipped.

**A restore left out a routine.** Format 6 stored `RETURN nextval('s')` without a schema if `s` was in `public` and that was not on the path. A new text like that is refused ([4251](4251-sequences-have-privileges.md)), and so was the backup's.
It is now taken with `check_function_bodies` off, as an older text's rows are. To rewrite the statement in the tool would have needed a parser there, and would not have served a dump's parameter defaults.
`pg_dump` prints the body as a string, which follows its caller's path. That is listed as a known bug.

## What held

| What was tried | Compared with |
|---|---|
| Random histories of some 80 kinds of DDL, grant and `setval` in two databases, restored at each step by timestamp or by time | The `pg_dump`, rows and roles of that moment, and 300 more draws from each sequence |
| Undo at 35 moments, and a restore of 12, around and within kills, pauses and stops of one to three nodes, after a rolling upgrade | The count of acknowledged rows. All were exact, but for three moments before a skip under format 6, which were refused |
| Chains of both formats with a sequence that was reversed, wrapped, restarted, replaced or swapped after the moment; a crash and a gap far beyond the retention | The sequence's next values, and the index, view and grant of the moment |
| 48 blocks that copy and then drop, empty or rename in a mixed cluster, with the block on one release and the writer on the other | The write survives, or one side gets an error |
| 1,012 names of zones in `timezone` and `date_trunc`, since an index may hold their values | `e213b35d`: no value has changed |
| Some 110 statements on the privileges of sequences | PostgreSQL 15 |

Sequences differ from PostgreSQL's in ways that give no wrong row. A default needs the privilege when it is made, `information_schema.sequences` lists them all, and `pg_sequence_last_value` gives NULL in place of 42501.

**A wrong guess.** A restore of an older increment now takes its definitions from the run after the moment, so we expected a sequence that was reversed in between to repeat its values. But such an `ALTER` ended the increment in format 6 too.

**Left to the changelog's steps.** A view or a function of format 6 with a date that PostgreSQL refuses fails after the upgrade, and a restore lists it. Checks, defaults and indexes hold values, and are unharmed.
A user's own `gen_random_uuid()` in `public` is a twin, so its database loses `pgcrypto` for queries and for bodies that are strings.

## The deleted code, and the changed tests

Nothing that was deleted for formats below 6 ([4000](4000-serve-only-from-format-6.md)) is reached by stored data or by a cluster of formats 6 and 7. Each condition was on the cluster version, but for the one on the revision that 4000 explains.

| Tests | Verdict |
|---|---|
| The migration's, in `test/format` | As strict. Each keeps its race and its assertions, across the rise of the revision. A kill of all nodes is harsher than the roll was. |
| `TestSchemasAndTeamsWaitForTheUpgrade`, `TestNothingThatAnOldNodeCannotReadIsMadeBeforeTheUpgrade`, `TestTrapALossIsNotRememberedBeforeTheUpgradeHasEnded` | Rightly gone with the state that they tested. |
| `TestABlockLosesNoWriteDuringAnUpgrade` | Its mechanism is gone, but its subject is not: the two releases guard a block's copy in different ways. Only the lock on a column has a test in a mixed cluster. The 48 blocks above held. |
| The stored directories and backups | Stricter: one more release, with its kinds of object. |
| `TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes` | As strict for this upgrade, which rebuilds no index. No test now has the migration's rebuild under a full load of traffic. |
| `TestSerialIDsRiseOnceEveryNodeIsUpgraded`, `TestShardsTellAnUpgradedNodeThatEtcdHasGoneBack` | As strict. They keep the release that they are about. |
| `TestLimitNothingRemembersWhatAnOldEtcdLacks` | Stricter: it requires the outcome that it used to allow. |

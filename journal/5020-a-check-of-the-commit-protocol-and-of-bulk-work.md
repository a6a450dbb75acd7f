# An independent check of the commit protocol, detours, worker copies and bulk work

Status: current.
Subject: Fault tests and the checker.

The check was made without having written any of the code. It read each change for what that had relied on, and then tried it on clusters of three to five processes, on three cores of a busy machine. Its scripts are not in the project.

## What it found

| Promise | Fault | Now |
|---|---|---|
| Q3 | With [locks beside the round](4701-hold-no-lock-across-a-round.md), `nextval` no longer waited for the time. A sequence's server was frozen for 1.6 s. After another node had returned 33, it returned 5 to 8, in four tries of four. | A draw confirms the time first. |
| A8 | A bulk job has no temporary tables. So `DELETE FROM t` emptied the permanent table that a temporary `t` hid. | Refused. |
| S3 | A bulk job ran although its query of several statements, or its `DO`, then failed. | It begins at the commit. |
| | Expiry judged a `timestamp` in UTC, and at once deleted a row that was written in Los Angeles. | Such a column gets 12 hours more. |
| S1 | After a spill, `SET CONSTRAINTS ALL IMMEDIATE` passed with orphans. A stable function in a bulk job saw the earlier batches. | Checked, and refused. |
| P4e | A block that has spilled stalls index changes on that table, as `LOCK TABLE` does. | Documented. |
| C2 | [A divided feed](5040-no-row-moves-between-the-parts-of-a-feed.md) kept the rows that were deleted while their table was unlogged, and the key could change meanwhile. | `SET UNLOGGED` is refused. |
| G1 | `WHEN OTHERS` hid 11 of 85 statements that PostgreSQL runs, all near [the last six](4600-others-still-hid-some-names.md). | The lookups flag them. A second try, of 138, found one more, which was mended too. |
| E3 | A login during a clean stop got 57014. `torture --secure` met this once; it was an old fault. | 57P01. |

Q3 was found by reading: the server's rule says that its caller has confirmed the time. **Whoever removes a wait should search the comments for those who rely on it.** Random freezes showed it in one run of two, once.

## What held, and whether the check could have failed

One load recorded every request: hot rows in ten forms of write, reads with their snapshots, a hot row as a mutex, advisory locks, serial ids, fills, bulk jobs and index builds. Six runs had about 57,000 operations.
They met frozen nodes, unsure clocks, kills of one, two and all nodes, pauses, links that dropped real packets one way or both, killed and stopped workers, old and empty disks, and 90 writers with short timeouts.

| Check | With its safeguard off |
|---|---|
| A read gives the same at its snapshot later (P2b, S6) | `shard.no-read-marks`: caught. The first try instead ended a node by an invariant. |
| Reads and timestamps follow real time (P2a, P2c) | `txn.no-commit-wait`: caught |
| No update is lost, or comes of an aborted one (R6) | `shard.trust-tentative-rows`: caught |
| `check_index` (P1b) | `catchup.skip`: caught |
| Advisory locks exclude each other (L1) | No switch. Caught with clients that take no lock. |
| 33 statements at a frozen leader see its successor's commits | `txn.trust-early-lock`: 14 wrong |
| 14 ways to [keep a snapshot](4700-a-kept-snapshot-must-have-passed.md) | `sql.no-snapshot-wait`: both that were tried are caught |
| Bulk jobs change each row once (A8); the mutex (S11); refusals write nothing (E1) | No switch was tried, so these checks are unproved. |

**The load missed `txn.trust-early-lock`** in five freezes, and so did the first directed probe. A node that wakes seems to learn the time from the messages that wait in its sockets, before its first statement. The probe has to hold those back with `cut-from`, and hold `clock.round`.

**A false alarm.** Under `clock.stand-still` a block read a stale row. That switch also overrides what a round has found, and always returns to its first time. It suits a test of one statement, and not a load.

These held too: two older black-box checkers, with 38,000 operations; `torture --faults sever-link`; 608 queries with an `OFFSET`; about 80 directed cases of fills, jobs and generated columns;
a fill beside pauses, a split, twelve kinds of other writer and undo; and 11 restores across fills and generated columns. Six more moments followed DDL, and were refused as documented. A fill with 60 covering indexes kept a node at 234 of its 256 MB.

The check missed two faults that were mended later: a spill could begin before its statement's time was confirmed, and a bulk job before its start had passed.

## Left open

- `WHEN OTHERS` hid that `COMMENT ON COLUMN t.ctid` is refused. That was the only one of 138 statements, 53 of them new since the fix. It has since been mended.
- `PREPARE`, a Parse message, DDL and a `DO` that uses no table take no snapshot. A REPEATABLE READ block that begins so sees later commits than in PostgreSQL.
- A table with another type of key can take the name of a dropped one. A divided feed then has one key in two parts. It counts as a new table.

## The changes to existing tests

None eases a check of safety.

| Test | Verdict |
|---|---|
| `TestCutLinksStopNoStatementAndNoBuild` | It asks more than the known bug's test did: writes, a build and `status`. It ignores failures before the detour is found, and its cut spares etcd. |
| `TestRecoveryFindsACommitThatTheRowsShardHasDecided`, `TestIfNotExistsDoesNotWaitForAJobThatWaitsForItsLocks`, `TestASlowCopyGoesOnWhileItMoves` | As strict. |
| `TestTrapLateIngest` | As strict. It now waits for the fetch that its count needs. The ingest is still held until the tombstones are gone. |
| `TestTheBackupAfterAnAcceptedLossIsFull`, `TestAChainOfFormatOneIsRestoredAndExtended` | As strict: they want the same periods from `verify`, which also reads the files. |
| `TestNoNodeHasManyCallersInALargeCluster` | Its bounds rose from 18 and 31 to 31 and 57, because a round calls two relays. |
| `TestAWriteIsRefusedBeforeItsEntriesFillTheNode`, `TestFinalErrorCrossesThePipe` | The first no longer has an empty table, and the second no longer asks that the error is permanent. `TestAFinalErrorIsPermanentAtTheSenderOfACopy` now asks that. No test watches the memory of the empty table's fill: one run took 69 s on a busy machine, and 462 of the node's 512 MB. |

## A second check, of ef5aee65

- `torture --secure --faults sever-link,kill,stop --migrations --table-locks` (seed 90417) and `torture --bulk` (seed 90533) passed at full length, with 40 faults each. The first reached a staged block only once. An earlier run of 45 s had reached none, and so had not passed.
- The recorded load held on three nodes and on five, with 41,600 operations, under freezes, unsure clocks, kills, pauses, cuts, killed workers, and old and empty disks.
- About 17,000 random statements were compared with PostgreSQL 15: `to_char` of numbers, `to_date`, `to_timestamp`, `ts_headline`, grouping sets, percentiles and `json_populate_record`. Two faults showed. A nested JSON array became a `text[]` of one dimension, `{[1],[2]}`. And `to_char` with `FM` panicked on a number that it meant to refuse. Both now get 0A000.
- A `json` field keeps a string's escapes, such as `\u00e9`, which PostgreSQL decodes. In two other differences PostgreSQL was wrong: with `WHERE a = 1` and a `CUBE`, it ignored `ORDER BY a`.
- After `backup prune`, five restores were right, and a pruned moment was refused.

## No verdict

These were not tried, or too little: upgrades and old data (U1 to U4), security (X1 to X10), zones, moves of replicas, real power cuts, the feed under faults (C1, C3), notifications, searches, statistics, and clusters of more than five nodes. Two relays ran only by their switch.

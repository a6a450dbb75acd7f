# A check of the fixes of advisory locks, keys and `DISCARD ALL`

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check tried to break [6001](6001-bound-the-calls-of-an-advisory-lock.md), [6005](6005-one-rule-of-who-blocks-whom.md), [6010](6010-a-failed-discard-all-leaked-a-session.md) and [6012](6012-an-absent-key-counts-only-in-a-live-index.md).
About 15,000 grants of advisory locks, also in a mixed cluster, never broke exclusion. No wrong row was committed in 108 cases of keys. It did not try a paused holder, or crowds of over 30.

| What it found | Cause | Now |
|---|---|---|
| In a mixed cluster, two upgrades of one lock waited for each other until their timeouts. New. | We had checked that an old node grants safely beside the new claim, but not that it finds deadlocks. It does not see such an upgrade wait for a later sharer. | Below format 8 the upgrade keeps looking, and gives up for any cycle. `TestAnUpgradeEndsADeadlockThatAnOlderNodeMisses` |
| An error after a successful `DISCARD ALL`, in one pipeline, ended the session. New. | Any failure of the implicit block counted as its own. | It commits at once, as in PostgreSQL. `TestDiscardAllResetsASessionOrEndsIt` |
| Across a `REINDEX`, the child of a deleted parent failed only at its `COMMIT`. | Only a miss was looked up again. | Every lookup in a secondary index is. `TestACheckLooksAgainIfItsIndexWasReplaced` |
| Across a `REINDEX` and a rewrite together, a duplicate fails only at its `COMMIT`. | The statement has no successor in its row format. To give 40001 would also fail the inserts that can follow a rewrite. | Open. `TestKnownBugADuplicatePassesItsStatementAcrossAReindexAndARewrite` |
| Across a new unique index and the drop of the old, a freed value gets 40001 at the `COMMIT`. | Not traced. | Open. `TestKnownBugAFreedValueFailsItsCommitAcrossANewIndex` |

It also found three tests weakened: an exact set of blockers had become a subset, one comparison and the old claim had been dropped, and a test of upgrades no longer ran beside format 6. All three are restored.

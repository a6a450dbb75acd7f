# An upgrade of an advisory lock was taken for a deadlock

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check had two sessions share a lock, and the earlier ask for the exclusive one. It got 40P01, and `pg_locks` showed the idle sharer as waiting. That false wait also hid a real deadlock of the sharer's for good.
Every record counted an earlier upgrade as its blocker, also one that was granted before it.

The rule is in [6005](6005-one-rule-of-who-blocks-whom.md). The test is `TestAnUpgradeWaitsForALaterSharerWithoutADeadlock`.

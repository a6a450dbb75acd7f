# Three easings undone

Status: current.
Subject: Fault tests and the checker.

[3150](3150-a-check-of-the-fault-tests-since-the-release.md) lists ten changes that had eased a fault test.

| Test | Now |
|---|---|
| `TestANewLeaderFinishesAChain` | It is patient only while it builds its chain. The failover races with the usual timeout again. |
| `TestIfNotExistsDoesNotWaitForAJobThatWaitsForItsLocks` | It has three nodes again. Two switches keep the row's lock through a stall. |
| `putKeys` | It repeats no put on a lone member, which has no election. With several it still does. |

`TestTrapNoIndexIsReadUntilALossIsAnnounced` also needs a verdict now, and no longer passes on other errors alone. The case that the wait for the time quorum hid has a test of its own ([3380](3380-one-of-two-members-ends-an-epoch.md)).

The others stay. To tell a lost wake-up or a lost proposal from a stall, `commitInTurn` and `mustPrepare` would have to compare times, which a starved machine upsets. `pg_locks` and the counts of reads do not say when a node was slow.

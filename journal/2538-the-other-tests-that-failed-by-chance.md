# The other tests that had failed by chance

Status: current.
Subject: Fault tests and the checker.

**Who found them.** CI, at `32c6bd69` or on the way from it. We looked at what has become of each. The runs were on four cores of a crowded machine, and none failed. So few runs find only a test that fails often.

| Test | Where it stands | Runs |
|---|---|--:|
| The two tests of very wide rows | The product was fixed: [2311](2311-a-wide-commit-waits-for-a-compaction.md) | 4 each |
| The machines that are frozen during a commit wait | The bug is fixed, so the test no longer needs it to show in time | |
| `TestASplitBeginsAgainIfEveryDiskIsFromBeforeIt` | It now reads every node's log | |
| The callers of `putKeys` | Their set-up outlasts etcd's timeout: [2301](2301-unit-tests-under-stalls.md) | |
| `TestAUniqueIndexThatIsLeftBehindJudgesNoRow` | [2203](2203-tests-that-met-the-migration.md) inferred a cause. We found no other. | 6 |
| `TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes` | The same | 8 |
| `TestALongBlockThatReadsItsInsertsOutlastsAFailover` | **Not traced.** Stopping its nodes for up to 1.5 s did not fail it. | 12 |
| `TestHistoryIsCompactedBySize` | **Not traced** | |
| `TestABusyNodeRefusesNewWorkAndFinishesOld`, `TestAnIndexAddsOneParticipantForEachEntry` | **Unchanged.** Under the race detector they took 84 and 43 s side by side, and each has two minutes for a fixed amount of work. They need their cores. | 1 each |

## A stop just after a change of membership

To provoke the upgrade's failure, eight sessions ran its DDL while the version rose and the migration ran. No DDL failed in ten runs. But in one, a shard had no leader.
A node of `32c6bd69` had been stopped just as it added a learner, and left after 10 s without handing the shard on. That case alone failed 6 times in 11 with that release, and never in 23 with today's code, where one stop took 2.2 s.

By reading, Raft ignores the order to campaign while a change of membership is committed and not applied, and the leader refuses writes until the transfer times out. That is a second, or 30 s under `replica.long-election-timeout`.
Today's followers hear of a commit sooner, but nothing closes the window. **This is neither proven nor fixed.** A follower could keep the order until it has applied the change. The upgrade's test adds no node, so it should not meet this.

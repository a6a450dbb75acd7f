# An independent check of the changed tests

Status: current.

A fault test may be changed only if it was wrong, and only into one as strict. Someone who wrote none of the changes read every removed or changed line
of the tests, their harnesses and `.ci/run`. Where that was cheap, they then broke the system on purpose, to see the new test fail.

## Changes that had eased a test

| Test | What was lost | Now |
|---|---|---|
| `TestWorkThatMustFlushFailsOnAFullDisk` | It filled the disk only after every load had ended. That hid a bug: a load waited for space without end, where the documents promise 53100. | The system is fixed, and the test is as it was. |
| `TestTransfersKeepTheirTotalThroughFaults` | With the rest of its package, it no longer met false suspicions. | It has the real failure detector again. |
| `TestGlobalSearchAgreesWithGo` | Go was the wrong reference for empty matches. But the replaced text went unchecked too, and so did a longest alternative that is not the first. | It checks both again. |
| `TestADamagedFileOfABuildReachesNoStore` | The count of the rows. | It counts them again. |

## Changes that were right, with a proof

| Test | Its mistake | The new one fails if |
|---|---|---|
| `TestALargeCommitIsRefusedWhileTheLogIsBehind` | It hung the disks before the leader could renew its lease. | the shard ignores the backlog |
| `TestAnUnusedShardStopsRenewingAndStillServes` | It forbade the renewals that pass on GC limits. | an unused shard goes on renewing |
| `TestOldestUnresolvedPrepareHoldsBackForgetting` | It waited for the wrong shard, and then for an idle one. | a prepare does not hold the limit back |
| `TestStatistics` | The interval between samples may grow beyond its wait. | there is no refresh in the background |
| `TestATransactionThatOnlyLocksIsToldOfAChangedRow` | It required the commit of a transaction that had lost its lock. | a new leader vouches for a lock that a rival has had |
| `TestATransferKeepsConfirmedLocksUpToItsBound` | None: the bound is now in bytes. | there is no bound |
| `TestTrapABadPageFailsARunningMemberAndNotItsProcess` | Its damage could meet a known bug first. It now simulates the panic. | commits are not guarded |

The tests of chains of dependent commits now switch off the 500 ms after which a dependent gives up. That makes them stricter, since a refusal can no longer come from it.
`TestADependentGivesUpAndBlocksNoOtherShard` keeps the default, and hangs without the timeout.
The scripted tests of `kv/txn` still rule out false suspicions: they hold attempts half made, which a suspicion rightly recovers. The cluster tests and the simulation have the real detector.

## Changes that were right, by reading

- **Only the set-up differs:** `TestSlowNodeIsNotShutOutByConstantChanges`, `TestLeasesOfDeadNodesAreDeleted`, `TestRecoveryFindsACommitThatTheRowsShardHasDecided`, `TestDamageUnderARunningMemberStopsItAndIsRepaired`,
  `TestOnlyASoundSnapshotIsAccepted`, `TestOnlyALoneNodeCanTakeUpTLSInPlace`, and the others that grow a cluster of one.
- **The tests of `member` now read locally, and commit an entry before they change the membership.** That hides no bug: the node's own changes have a timeout and are tried again.
- **The old expectation was the bug, or a detail of it:** a row each of `TestPlannedChanges` and `TestParameterize`, and the SERIALIZABLE block in `TestSessions`.
- `TestTwoEmptyDisksFormNoRecoveryQuorum` checks more than it did. `TestAnIndexAddsOneParticipantForEachEntry` holds each statement to the same bound, in a round of its own.
- `TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes` was always skipped. It now shows that versions can be mixed, but not that a really older binary can.

## One limit is longer

The timeout of `go test` also timed the queue for clusters. In `.ci/run` each test now has the same 10 or 20 minutes from when it gets its turn, and a package in `test` has 45 minutes in all.
No wait within a test has changed. A hang outside a turn still fails CI, but later.

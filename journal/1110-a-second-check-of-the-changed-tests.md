# A second independent check of the changed tests

Status: current.

Someone who wrote none of the changes checked three things: the changes to existing tests since `ee25312`, those since `d48e71f` that
[790](790-the-check-of-the-changed-tests.md) did not cover, and older easings that had no verdict. "Mutated" means that the system was broken on purpose, to see the test fail.

## Since `ee25312`

| Change | Verdict | How |
|---|---|---|
| cost: count confirmations of the time apart from calls to shards | Right in kind, since the new message is the price of a fix ([880](880-confirm-the-time-before-each-statement.md)). But **weaker than it had to be, and repaired.** The test of indexes had no bound on confirmations, and passed with ten rounds for each statement. The other passed with two. Both now fail with two. | Mutated |
| membership: say that the founder drops --join as an earlier release let it | As strict. The switch is on for one start of the set-up, and skips only the new refusal. If a founder may always start alone, `TestTrapALoneFounderHearsFromMembersThatWaitToStart` fails with both disks. `TestALoneFounderWaitsOnceItsJoinNamesOthers` does not, as `findCluster` waits before that. | Mutated |
| disk: build the page whose last record is hidden | Stricter, since it can no longer skip. If a member starts from its database and not from its checkpoint, two of the three victims lose a table. | Mutated |
| security: take away only the certificates before the last restart | As strict. The set-up removed `--join` by accident. The same refusal is still required. | Read |
| `replicatest`: the witness's directory, and `AddShard` | As strict. Nothing differs until a test adds a shard. | Read |
| `TestGlobalSearchAgreesWithGo` | Stricter. A refusal is no longer excused. The text of the group is left out for one pattern, which was refused before and where Go is the wrong reference; `TestGroupsOfARegexp` has that case. | Read |
| `TestWhatSessionsKeepIsCharged`, `TestForeignKeys`, `aDumpFailsIfNamesAreSwappedBeneathIt`, the lists of fields and methods | They only gain cases or entries. | Read |
| `TestRangesAndForeignKeysAreNotTrustedAfterAnAcceptedLoss` | The same steps, in a helper. | Read |
| `TestAMigrationAroundAJobLosesNoWrite` | Two refusals became successes by design, and it checks that no value is lost in them. Its check of the original is stricter. | Read |
| Expected failures that became ordinary tests; two patterns that left `unsupported` | Each follows its fix. | Read |

## Between `d48e71f` and `ee25312`

Most of this is one commit that moved and renamed nearly everything. So each function of a test or harness was matched with its successor by a script, and we read
the changes that removed lines, numbers, comparisons or assertions, or added a wait or a skip. We also read the diff of the torture's checks, and sampled that of its plans. A change of nothing but names or strings would have escaped.
Most of what we found has a verdict in [229](229-restore-the-four-eased-tests.md), [235](235-review-of-the-changed-tests.md) or 790. These had none.

| Change | Verdict |
|---|---|
| `FuzzHostileBytes` seeds 11 kinds of frame, not 12 | Harmless: there are nine kinds, so 0 and 10 are still unknown ones. **Restored** all the same. |
| `TestAnSSTScanSeesWhatACursorDoes` makes 0 to 4 changes at a time, not 5 | Wider, but it lost the old maximum. **It draws up to 5 now.** |
| The check of leases excuses a lease that only the node's log shows | Sound. It must have begun before the answer, and a clean stop must have released it. It does trust that line of the log. |
| An audit's plan may change while it runs | Sound. Neither plan may then have an index, and the rows are compared as before. |
| `TestPinKeepsTombstones`, `TestOwnerKilledInEveryState`, `TestAChangeToSeveralObjectsDoesNotStopHalfWay` | They gain cases or states. |
| Tests of `backfill`, `store` and `bind` follow new interfaces; `retire` leaves `canSpare` to its caller | As strict. The bound on a collection's batch is the same. |
| Tests of convoys and of the last-agent commit are gone | Their successors are the tests of dependent commits. We did not compare them case by case. |
| `test/layers` orders directories, and no longer each package | Coarser, after the packages were grouped. It is no fault test. |
| torture: resume paused splits before judging the placement | As strict. The checker had paused them itself. |

## Older easings

| Commit | Verdict |
|---|---|
| `31086cd`, `66e6ead`, `a1c0b3d`, `3d39acd` | Restored in 229. |
| `5ac0706` | Weaker. The test of connections was restored in 235. **Now the failover test has its bursts again, and the test of lock waits its eight clients that never pause,** before the 300 that do. |
| `89b6e7b` | Weaker. **The lease of 3 s is back, and the status is asked once.** |
| `619010b` | Weaker. **The script checks `live`, the version and the lease's end again.** |
| `3582668` | Weaker, though holding the snapshots to the end is the better proof that the move is taken back. **For a dead newcomer it now does that, then releases them and requires no move to be under way.** We tried the same for a full disk, a case that the original lacked, and it does not fit: the newcomer finishes erasing only once it has space, and then rightly gets replicas again. |
| `1b009dc` | As strict. The wait is for a follower to apply a pin, which nothing promises at once, and is set-up. |
| `c5a14e9`, the torture's set-up, two runs for a missing safeguard | Judged in [107](107-wait-for-a-lease-renewal.md), and we agree. Three scenarios may leak, and in those a safeguard of the replicas is off on purpose. |
| `dc68170`, `4fab009` | Judged in [162](162-reviews-of-changed-tests.md). |
| `tell`, `runNode` | Set-up. They would hide an operator's command that is refused once without cause. `formConvoy` is gone. |
| `TestTrapASecondClusterEndsWhenTheFirstCalls`, `TestEtcdGrowsWithTheCluster` | Narrow, not eased. The first checks only that a second cluster ends. What the second leaves out is now in `founder_test.go`. |

## Measured

Under the race detector, on two cores that a full run of CI shared.

| Test, as it is now | Passes |
|---|---|
| `TestDevRunsFiveNodesAndBringsThemBack`; the script `jobs` | 4 of 4 each |
| `TestNothingIsRefusedWhileANodeFailsOver`; `FuzzHostileBytes`; the SST scan | 3 of 3 each |
| `TestAMoveThatCannotEndIsTakenBack` | 2 of 2 |
| `TestAStatementOnOneRowCostsOneCall`; `TestAnIndexAddsOneParticipantForEachEntry` | 2 of 2; 1 of 1 |
| `TestStatementsThatWaitForALockKeepNobodyOut` | **2 of 3** |

The failure was 46 refusals with 53000, in the part with 300 clients, which we did not change. The restored part passed all three times. Two more clusters of ours had the same two cores
for that run, so the node was probably overloaded in earnest. We did not trace it.

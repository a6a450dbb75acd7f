# A fourth independent check of the changed fault tests

Status: current.

Someone who wrote none of the code judged the changes to fault tests from `d48e71f` to `4942465`. Three had eased a test that was not wrong, and are undone. No strict form showed a bug.
The earlier checks are [235](235-review-of-the-changed-tests.md), [380](380-review-of-the-second-rounds-protocols-and-tests.md), [790](790-the-check-of-the-changed-tests.md),
[1110](1110-a-second-check-of-the-changed-tests.md) and [1280](1280-a-third-check-of-changed-tests.md). A verdict rests on reading unless it names a run. All runs were under the race detector, on two cores.

## Eased, and restored

| Commit | Test | Change | Verdict |
|---|---|---|---|
| `8cf60c5` | `TestAQueuedJobObeysLockTimeout` | A limit of 30 s, not 1 s | **Eased,** though by its own message the limit passed. Restored: 21 of 21 pass, 15 of them beside eight busy loops, in at most 213 ms. |
| `610eb29` | `TestALongAlterTableEndsSoon` | 4,000 checks and 1,700 columns, not 20,000 and 80,000; no limit of 20 s | **Eased.** 1280 let it stand as no fault test, but it overloads a node. Restored: 11 of 11 pass, in at most 6 s, or 9.7 s beside eight busy loops. |
| `5f4bc74`, `b9c01cc` | `TestAPausedMemberDoesNotDelayOneThatRejoins` | The first repeats the rejoin until one takes under 4 s. The second rejoins once, and counts questions in place of seconds. | **Each lost something.** The first passed if most rejoins were slow. The second fails without the fix, but passed with a planted delay of 6 s. The test now has both checks, fails with that delay, and passes 10 of 10. It still does not bound the time of every rejoin. |

## Other changes since `ee25312`

| Commit | Test | Change | Verdict |
|---|---|---|---|
| `1f5a42a` | `TestKnownBugASlowCommitOutlastsItsNodesLeaseDuringAnUpgrade` | The bug need not show in every run | Eased, **but the test was wrong.** With a planted stall of 20 s no row commits, which is right, and the old form failed 2 of 2. Without one the bug showed 6 of 6. |
| `46843f1`, `a26f36e` | Torture's final check | It locks the large table in 16 parts under the race detector | Eased there, but the check was wrong (1280). As strict in other builds. |
| `d702e6a` | The tests of a lost build | Two expected failures become tests | Stricter: the same faults and check of rows, and a refusal first. They pass, and the new expected failure showed its bug. |
| `74c8273` | `TestCatchesMissingSafeguard` | Three switches also turn off a build's receipt | As strict. No assertion changes, and only tests that must see a loss set them. The case `fsync` passes. |
| `abfb4ee` | `TestWhoConfirmsATime`, and frozen machines | Three nodes of 50 are no longer a quorum | Stricter, and an expected failure becomes a test with the same case. |
| `4a8e497` | `TestDropFreesSpaceOnAFullNodeThatHasFallenBehind` | 380 rows, not 20 beyond a full disk | Stricter: in one run the old loop ended after 238. |
| `485199d` | `TestALostLockGivesNoFalseViolation` | Ten cases, which demand 40001 | Stricter. As before, a case checks nothing if its lock survives. In one run none did. |
| `b1c6b5c` | `TestAMigrationAroundAJobLosesNoWrite` | A lock holds the statement, and not a point | As strict: the order is the same. The old form passes 21 of 21 too. |
| `8815b62`, `1bb9d6d` | Wide rows in `test/hostile` | Expected failures become tests | Stricter: the same bounds, both on the peak now. 30 cursors, not 60, but one must be refused. |
| `5652e66` | The model of `ALTER TABLE` | Its job is detached | Stricter. That matters only after the new event, so every old path remains. |
| `b80049e`, `d3c8ce3`, `7397028` | `TestWriteTooLargeForANewIndexFailsNeitherTheBuildNorTheWrite` | The build must succeed | Stricter in all. The first deleted most rows to save time, and the second undid that. |
| `581fffe`, `424e24c`, `01784e6` | A drain, an old disk of etcd, slow readers | Waits in the set-up; a cheaper literal | As strict, as their messages say. |
| `7f3d1f2`, `15c9e9e`, `c398058`, `897dff1`, `a8415f3`, `4ca8380`, `5652e66`, `e847406` | Frozen clocks, slow commits, a crash in etcd, retries, jobs, migrations | Expected failures become tests | Stricter, with the same workloads. |
| `d080d3d`, `994acad`, `db417f5` | Torture and the simulation | New variants, faults and a seed | Stricter. Old seeds keep their schedules. |
| `4694688`, `40357e7`, `285160c`, `8c817ad`, `e0a9724`, `4529e60`, `c5063de`, `cc17115`, `610eb29` (`startWide`) | Harnesses and helpers | Hooks, arguments, layout | As strict. |
| `4726aaf`, `4af920e`, `feb1828`, `bdaaa4a`, `373486d` | Crashes, transport, sessions, foreign keys | More cases or assertions | Stricter. |

## Since `4942465`

Several other independent checks judged these, by reading unless a row names a run.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| `7821651` | `TestABackfillKeepsWhatAnotherHasStoredInItsColumn`, "a write before the first read" | The block must fail and leave 77, not commit and leave 2 | Stricter, and **the old case was wrong:** it required a lost write. In PostgreSQL nobody can name `n` before the block ends, so 77 stays. A new test has the same block commit beside other traffic. |
| `7821651` | `TestABackfillGoesOnIfItsFirstReadIsOlderThanTheRetention` | An expected failure becomes a test | Stricter, with the same workload. Other blocks still get that 72000, and have an expected failure again ([1555](1555-breaking-the-checks-of-a-migration-block.md)). |
| `7821651`, `35c0e8f`, `ab0928d` | Three tests of the limits of taint, and `expectWrongOutcome` | Expected failures become tests | Stricter, with the same workloads; the helper is as strict. They accept any error of the block, but the new tests beside them demand the right one. |
| `4a00b03` | `TestABlockReadsNoDuplicateInANewerUniqueIndex` | An expected failure becomes a test | Stricter: the same workload and query, five more queries, and each must get 23505. The commit must still fail, after a rollback to a savepoint. |
| `a12a58c` | `TestALongBlockThatReadsItsInsertsOutlastsAFailover` | Likewise | Stricter: the same failover and 600 rounds, no error is allowed, and it must commit. As before, it shows nothing if the lock survives. |
| `498ef57` | `TestABlockThatRestoredItsLocksNoticesAnotherLoss` | The set-up has one more row | Stricter: the case of a row now reads its row, and so restores its lock, before the second failover. The new row meets no key or value of either case. No fault, limit or assertion changes. |
| `11e74c6` | `TestWhoConfirmsATime` | Eight nodes of 50 are no longer a quorum | Stricter on safety, and the old row was wrong: it demanded the bug. It also held the bound on a round's cost, which is given up, and no test holds one now. |
| `d1aa952` | `confirmFrozen` | It supplies a `Cover`, by which any two nodes are a majority of some shard | As strict: the same nodes, lag and assertion, and the placement that the old comment assumed. The rule is the test's own, so only the tests in `placement` and `test/replication` try the real one. |
| `d1aa952`, `11e74c6` | Most machines; eight machines; a timekeeper that kept its role; one that won it | Four expected failures become tests | Stricter: the same faults and conditions, and a case of ten nodes. Each also passes if nothing is ever confirmed, which `TestWhoConfirmsATime` and `TestTheTimekeeperVouchesOnceASilentNodeHasNoTime` rule out. |
| `b0604f4` | `TestNoIndexStaysInUseAfterALossThatNoReplicaNotices` | An expected failure becomes a test | Stricter, says a later check ([1562](1562-breaking-the-comparison-of-shards.md)): the same faults, waits and check, which must now hold. It fails with the comparison blinded. |
| `363ce50` (by another reviewer, with runs) | The check of leases | It excuses a step within a late lease that the node logged | **Eased, though the old check was wrong.** Seed 7 fails at `a4aea35`, and a reading 45 ms before the step shows the lease. But the node's word stood even against readings of etcd within the lease that it claimed. Now any such reading refutes it ([1533](1533-a-lease-that-was-granted-late.md)). |
| `da4fc42` | `TestAMigrationAroundAJobLosesNoWrite` | The value that was not copied is read from `v`, not from `former_column_2` | Stricter: the same workload, error and value, which must now be in its own column. |
| `da4fc42` | `TestKnownBugAConversionInABlockFailsBesideAnyWrite` | After the error the values add up to 4, not 500 | As strict: the same workload and expected failure, and one exact sum for each outcome. The old form required a statement that had failed to take effect. |
| `08e8ceb` | `TestAWriteReturnsNoRowsThatANewerConstraintForbids` | An expected failure becomes a test | Stricter: the same two workloads and a third. The write must get the exact error, and so must the commit, after a rollback to a savepoint. |
| `790e1d0` | `TestABlockReadsNoOrphanUnderANewerForeignKey` | Under a cascade the query must get 40001, not succeed, and the block deletes the child itself | As strict, and **the old case was wrong:** it demanded the action at a query, which loses children ([1543](1543-a-query-ran-a-newer-cascade.md)). The other two cases are the same. It no longer shows that such a block can read without an error, which is given up. |
| `790e1d0` | `TestTheActionOfANewerForeignKeyMeetsOtherConstraints` | The query must get 40001, and the commit the old errors | As strict: the same workload, the query still may show no row, and both exact errors are still demanded, where the action now runs. |
| `b136f14`, `92e92b3`, `d02ca34`, `8c21800` | A truncation or a drop; a conversion; a detached job; a later default | Four expected failures become tests | Stricter: the same statements, writes and checks, which must now hold. Each accepts any error of the block, but those in `added_discard_test.go` demand the right one, and a commit if nobody else writes. |

## The net change of the tests of `d48e71f`

Nearly all of it is `68c0d1a`, whose own history was lost. A script matched each function, constant and variable with its successor. We read the tokens that differ, with numbers and strings, and the list of renamed identifiers.
Every switch and point that a test names in full still exists.

| Test | Change | Verdict |
|---|---|---|
| `test/overload`, `test/balance`, `TestEveryFounderIsReplaced`, `TestAMoveThatCannotEndIsTakenBack`, `test/cli` | Heavier loads, fewer tries, more assertions | Stricter. |
| `test/change`, `test/txn`, the models, torture's faults | More states, set-ups, guards and kinds | Stricter. Faults keep their weights. |
| `TestDeadlineGuard`, `TestTrapPreparedDuplicateOutlastsTheIngest`, the tests of SST sets | They follow a new protocol | As strict. |
| `TestVerificationSeesLiveWrites`; the missing delete-only state | They build without a side log | As strict: only that order has their case. The default order has the missing catch-up. |
| `TestPinKeepsTombstones`, `TestWorkThatMustFlushFailsOnAFullDisk` | The old case needs a switch, and a case is added for the default | Stricter. |
| `TestAChangedValueInEtcdSpreadsNowhere` | A damaged database need not be reported, since no start reads it | As strict on the rows. The checkpoint and the log are damaged too. |
| Torture's kept plans, and `seeds.sh` | Renamed points; `lossy` is `delay-pair`, and `courier` is `late-node` | The same times and seeds. The old fault and target no longer exist, so such a plan does not replay its first failure exactly. |
| The checks of leases, audits and repeated drops; the scripted tests of `kv/txn`; idle renewals; a backlog; the timeout of CI | Each excuses one more thing | Eased, but the old form was wrong, as 380, 790 and 1110 found. We agree, by reading. |
| The supervisor | One more processor for each node, if the nodes divide the cores evenly | A change of the product's `dev`, and of no test's limit. |
| Tests of couriers, datagrams, raw sockets, waivers, convoys, the map's tree and skipping the memtable | Deleted | Gone with their mechanisms (235, 380). |

## Three later conversions

Another independent check judged these, which came after `4942465`.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| `7b98902` | `TestNodesKeepTheLastCopiesOfAShardFromBeforeItsSplit` | An expected failure becomes a test | Stricter, with the same workload and fault. Every node must keep the shard, and not just one, and must first log that it does. |
| `206f89e` | `TestShardsAreFilledAgainIfEveryDiskIsFromBeforeTheirSplit` | Likewise | Stricter on the rows, with the same workload and fault: it counts them, and writes more. Its first query may now be repeated, since the shards are filled only after the loss is announced. |
| `6dba84f` | `TestADeadlockThroughWaitJobIsFound` | Likewise, and a `statement_timeout` of 30 s, not 4 s | **Eased,** since SQL.md promises two seconds. Restored: 10 of 10 pass on busy cores, in at most 1.6 s. |

## The restorations, checked

A further independent check judged them. Each passed 3 runs of 3 under the race detector, on five cores that also ran torture and the simulation.

| Commit | Verdict | Risk of a chance failure |
|---|---|---|
| `8e9f772` | Stricter than what it replaces: the limit of 1 s is back, and it still demands 55P03. | Low, but the highest of the four. One stall of 0.8 s fails it, and it has no second try. |
| `a413899` | Stricter: the former sizes and limit, and the newer case too. The limit does not cover the 20,000 checks. | Low. The whole test took at most 7.6 s, and one statement has 20 s. |
| `0ab5d93` | Stricter than `5f4bc74` and than `b9c01cc`. As said above, one fast rejoin is enough. | Very low, since it tries for two minutes. |
| `ce92311` | Stricter than what it replaces, and as strict on time as the expected failure was. | Low. The job must start and be found within 4 s, so it takes a stall of over 2 s. |

## Deleted tests and their successors

That check also listed the 125 names of tests that `d48e71f` had and that are gone. It chose the 53 that are about faults, recovery or commits, and read how each differs from its successor. It found none eased.

| Tests | Successors | Verdict |
|---|---|---|
| Recovery, moves, leadership, the log, full disks, leases, founding, prepares and retried writes to etcd | Renamed | As strict: the same faults, waits and assertions. Some have more cases. |
| `TestAChangeToSeveralObjectsDoesNotStopHalfWayUnsaid`, `TestNoMoveRisksTheMajority`, the model of index states, `TestTwoEmptyDisksDoNotVouchForEachOther` | Renamed | Stricter: all or nothing, a higher least number of voters, one more guard, and the survivor's history is kept. |
| `TestANodeMendsWhatIsCorruptWhenItStarts` | `TestANodeRepairsWhatIsCorruptWhenItStarts` | As strict on the rows. Damage to etcd's database need not be reported, as above. |
| Three tests of a piece with too few holders, and `TestEarlyWritesWaitForTheBackfill` | The tests of SST sets and of live writes | As strict on the outcome. They no longer demand a refusal, a count of versions or a surviving copy, which belonged to the old protocol. The three now wipe the leader, and demand the entry on every replica. |
| `TestAVoteIsWithdrawnOnlyIfNobodyElseHeardIt` | `TestAPrepareIsWithdrawnOnlyIfNobodyElseQueriedIt` | Narrower, with its protocol: a new leader must keep a prepare that was queried, and no longer every prepare. |
| `TestUnparkingMayBeCutShortAfterAnyBatch` | `TestConvertingSideWritesMayBeCutShortAfterAnyBatch` | As strict, and nothing may be left over. |
| Three tests of convoys, and two of casting votes | `dependency_test.go` | Four have a successor with the same case. A casting vote that comes after recovery is gone with that call. |
| Three tests of the model of two moves | `quorum_model_test.go` | Four kinds of change and eight guards, not three of each. We compared the cases, and not the states. |

## Not reached

- We did not compare the rewritten models of recovery and of unique indexes state by state. The script cut very long replacements short.
- The other 72 deleted names were judged by name alone, as tests of pacing, admission, SQL, tools or mechanisms that are gone.
- Tests that were both added and changed between `d48e71f` and `ee25312`, the simulation among them, have only the earlier verdicts.
- We left out the tests of SQL, values, the wire protocol, formats, restores and the benchmark's workload, as no fault tests.
- We ran neither the simulation nor the full CI, and broke the system on purpose only where the tables say so.
- The first check ends at `4942465`. Of the later changes, only those in the tables were judged.

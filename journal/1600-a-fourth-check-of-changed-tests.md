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
| `da4fc42` (after `4942465`, by another independent check) | `TestAMigrationAroundAJobLosesNoWrite` | The value that was not copied is read from `v`, not from `former_column_2` | Stricter: the same workload, error and value, which must now be in its own column. |
| `da4fc42` (likewise) | `TestKnownBugAConversionInABlockFailsBesideAnyWrite` | After the error the values add up to 4, not 500 | As strict: the same workload and expected failure, and one exact sum for each outcome. The old form required a statement that had failed to take effect. |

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

## Not reached

- We did not compare the deleted tests with their successors case by case, nor the rewritten models of recovery and of unique indexes state by state. The script cut very long replacements short.
- Tests that were both added and changed between `d48e71f` and `ee25312`, the simulation among them, have only the earlier verdicts.
- We left out the tests of SQL, values, the wire protocol, formats, restores and the benchmark's workload, as no fault tests.
- We ran neither the simulation nor the full CI, and broke the system on purpose only where the tables say so.
- Nobody else has checked the three restorations, and this check ends at `4942465`.

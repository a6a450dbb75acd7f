# A check of the fault tests that changed since the release

Status: current.
Subject: Fault tests and the checker.

An independent check read the net change from 32c6bd69 to 9f16402e of the tests that inject faults, the checkers, the simulation, the harness and `.ci/run`. It found no assertion on acknowledged data that was loosened. Some on waits and errors were.

## A dropped test whose bug is still there

[1840](1840-test-upgrades-with-the-releases-themselves.md) deleted the expected failure of [1561](1561-a-loss-that-an-earlier-release-accepted.md), since no cluster below format 5 serves, and [1861](1861-a-review-of-every-changed-test.md) agreed.
But earlier releases can leave such a directory, and this one opens it. With the old steps run by 32c6bd69, the present binary keeps the shard down until it gets `--trust-disk` again.
`TestKnownBugALossThatAnEarlierReleaseAcceptedMustBeAcceptedAgain` is back, and so are its lines in both lists. As before, a switch stands in for 2f7de1f.

## Eased, and left

Three of these strict forms were written later: [3386](3386-three-easings-undone.md). Each other needs a new hook or a change to the product, or could fail on a starved machine.

| Change | What it could hide | The strict form |
|---|---|---|
| `awaitVoters` and `testcluster.Start` wait for the time quorum | An outage that `TestEtcdGrowsWithTheCluster` did find ([2310](2310-how-near-the-cluster-tests-run-to-their-limits.md)). It is listed, but has no expected failure. | Hold `clock.following`, add a third node, kill the founder, and expect a write. Or keep a new voter from being ready, and drop the waits. |
| The simulation grants two more fsyncs to a write that ends with a receipt | A delay of that size which ends with another write's receipt. The old bound did lack the step. | Record whose receipts each sync holds. |
| The operator stands in for a lost node | A breach of O3, which is listed and has its test | No stand-in. Two kept seeds then fail. |
| `mustPrepare` accepts "unknown", and may prepare again | A healthy leader that loses a proposal | Accept it only if the term has changed or the wait for the log has run out. |
| `commitInTurn` tries again after 200 ms | A lost wake-up of the next holder | Try again only if the earlier holder had not prepared by then. |
| `TestANewLeaderFinishesAChain` waits 20 s for a dependency, and not 0.5 s | A timeout that races with the failover | Shorten it once the chain is built. |
| `putKeys` repeats a put that etcd gave up | A member that drops proposals for up to a minute after its start | Repeat only before the fault. |
| The scripts of `test/txn` ask `pg_locks` again for two minutes | A lock that outlasts its transaction | Ask again only if the view has left out a node. |
| `TestIfNotExistsDoesNotWaitForAJobThatWaitsForItsLocks` has one node for three | That deadlock across nodes | Three nodes, with a switch that keeps a silent gateway's locks. |
| `TestAdviceOnIndexes` repeats a round with a wrong count | A rare miscount. The checks after its kill are exact still. | As in [2390](2390-a-check-of-the-steadied-tests.md). |

## The rest

| Verdict | Changes |
|---|---|
| Stricter | Failed syncs, freezes, table locks, inverted indexes and blocks with DDL in the checker. Upgrades from the real release. The models of shunning, doubts and zones. Expected failures that are now asserted: frozen nodes, wall clocks, the founder without `--join`, the refill. |
| As strict | `.ci/run` keeps every step, and fails if a long test is left out. Two fresh seeds a core are about the former minute. A seed has 20 minutes of processor time. Fault points replace sleeps, `holdAnywhere` holds every node, and switches keep a premise, though accidental elections are lost. `TestSleeperReader`. The check of leases relents only for a freeze or a measured skip of time. |
| As strict for the product | The pin is taken away together with the read-ahead, and a race runs 15 times for 5. Both are in tests that remove a safeguard. |
| Replaced rightly | The clock's tests of witnesses, and those of formats 2 to 4. The tests of a discarding `ALTER`, by `block_crash_test.go` and `loseTheClient`. Races with an upgrade, which now check the index. Overtaking in the last round, under a switch. No experiments without hooks. |
| Replaced, with a narrower promise | Two nodes of seven no longer serve their shard unaided, and no write commits while most of the time quorum is frozen. The changelog says so. The three `TestLimit` tests keep their histories, and still show lost writes. |
| Replaced, but narrower | `TestARestartedNodeIsNotHandedShardsThatItStillHolds` has a switch where a shard was really down. In two runs of the old form the bug did not show. |

Two former expected failures are stricter than they were, but can pass without their case. `TestTrapNoIndexIsReadUntilALossIsAnnounced` passes if every check gets some other error for 30 s.
`TestAStartSoonAfterALossDoesNotAnnounceItAgain` only logs whether the loss was announced at all. It was in both of two runs.

## Earlier verdicts

The last verdict of [2583](2583-a-cold-start-waits-for-a-lost-node.md) agrees with the code. The commits of 2390 are not in the history, so only their net effect could be read.
Its three easings are there, as is its rule for frozen machines. But a wait for a premise is as strict only if users can wait for it too, and a node is ready before it is in the time quorum.

## Not read

New test files, but for the successors named here. Of 13 deleted files of `test/change`, only the tests of a lost client and gateway were read, and the others' cases were not matched with `writes_in_blocks.txt`.
The deleted tests of `test/format` were compared by name. Tests of SQL, values, clients and privileges were mostly left out. No safeguard was taken away to see that a changed test still fails.

A second reader found the restored test stricter than the deleted one: it uses the released binary, and tries the remedy. The time quorum's late member now has `TestKnownBugTheTimeQuorumTakesInAThirdNodeLate`.

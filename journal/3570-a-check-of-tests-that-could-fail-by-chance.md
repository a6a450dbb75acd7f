# A check of the latest tests, and three that could fail by chance

Status: current.
Subject: Fault tests and the checker.

An independent check read the tests that changed from f4fe4ef6 to efdab2dd. It also ran most of the new cluster tests on two crowded cores, and stopped their nodes at random for up to 1.5 s.

## Verdicts

| Change | Verdict | Reason |
|---|---|---|
| 91fec8d8, the cut link | As strict | It still needs 57P03 from a read across one cut link. It only avoids a gateway that keeps the time, where the leader hands its shard on and the read rightly succeeds. The fifth node leaves a choice of gateways. |
| 7e5aec50, the lost manifest | Eased in two points, both made good | It dropped the only check that the error names the moment for `--at`. That is back. It also stopped putting a full backup in a lost link's place, which 93d9afaa has given a test of its own. Its new test of a slot that did not move is stricter. |
| The cases of 3331 to 3334 | Stricter | They only add tests and rows. That of 3331 forbids a scan of `u`, but does not check the answers. |
| The expected failures of b038045a, with 3335's | Stricter | Each row must show its bug by itself. In the corners and the `COPY`, any error counts as the bug, so they would not notice a new one. |
| a503a05d, the shared turn | As strict | No limit has grown. The tests that used `Beside` run as before. The one that queued twice now has one limit for both clusters. |

## The shared turn

A test can still hold a turn and wait if it, or one of its subtests, calls `t.Parallel` afterwards. It then waits for `go test`, behind the tests that wait for turns, while its limit runs. A subtest with a turn would also queue if it started a cluster with its parent's `t`.
A subtest named `a/b` would share the turn of a sibling named `a`, which costs only room. A turn counts only the nodes of its first cluster.

A search of the syntax trees, through each package's helpers, found no `t.Parallel` under a turn, no subtest that starts a cluster under one, and no build of a release under one. Nothing enforces that.

## Failures by chance

| Test | How it failed | Mend |
|---|---|---|
| `TestKnownBugTheTimeQuorumTakesInASecondNodeLate` | Under random stalls, once in three runs. It set a switch once the new node's port was open, which is a moment before it serves HTTP. The connection was reset. | Added nodes have the switch from their start. |
| `TestABlockDoesNotMissAnIndexThatCameAndWentInALapse` | We stopped the shard's leader for a second, or the gateway for the lapse. The blocks of "locks kept" lost their locks, and one that must commit rightly got 40001. | Two switches keep the locks. The cases that expect 40001 can then no longer get it from a lost lock. |
| `TestStatusNamesAnExpiredCertificate` | We delayed the test by 5 s after a renewal. The node had taken the short certificate, and the scrape refused it as expired. | That refusal counts as proof that the node has taken it. Any other error still fails the test. |

We also stopped the leader within `TestABlockMissesNoDefaultDuringAnUpgrade` and the other three tests of `lapsed_index_test.go`. They passed.

`TestTheReceiptOfANodeThatIsStartingKeepsAShardDown` needs the gateway to answer within a second, in one of two rounds, to two of three replicas. That is the product's own limit, and random stalls did not make it fail.

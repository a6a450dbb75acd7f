# Unit tests under stalls and late threads

Status: current.
Subject: Fault tests and the checker.

The unit tests that use real time had been soaked far less than the cluster tests. We ran their binaries over and over, five to ten at once on five cores, in two ways.

| Disturbance | Found |
|---|---|
| 32 Go processors, with a changing fifth of the threads at idle priority | Nothing |
| The whole process stopped for 0.3 to 1.5 s, after each 0.3 to 1.5 s of running | The five below |

| Test | Cause | Now |
|---|---|---|
| `TestANewLeaderFinishesAChain` hung, four times | A member gave up on its dependency while the chain was built. It had the lock back, and nothing ended it. | Members wait 20 s |
| `TestAWriteWaitsForAMajorityOfDisks`, `TestTheRemovalOfADrainedPeerIsNoLoss` | A wrong suspicion costs an election, and both need one leader throughout | No false suspicions, also in three like them |
| `TestATransactionThatHasLostARowLockCannotCommit` | The rival's release was late or lost | It waits for that |
| A test of package member | etcd timed out on a put that prepares it | The put is repeated |

These causes were read from the messages, the stacks and the code. None was forced by a second experiment.

Two narrow windows remain, which no run has hit. `TestADependentGivesUpAndBlocksNoOtherShard` must see its attempt before that gives up.
And the other tests of package replica can still meet an election that they did not ask for.

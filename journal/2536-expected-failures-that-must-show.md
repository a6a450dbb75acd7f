# An expected failure that depended on etcd keeping its leader

Status: current.
Subject: Fault tests and the checker.

**Who found it.** A reading of the code. `knownbug.Expect` fails if its bug does not show, so we went through its six callers for an order of events that nothing forces.

| Test | What forces the bug |
|---|---|
| `TestKnownBugAVolatileDefaultWaitsForALockedRow` | The row stays locked until the job is seen to wait |
| `TestKnownBugABuildWaitsForASplitThatIsCopying` | The split is held until the job says that it waits |
| `TestKnownBugAStarvedNodeFailsATransactionInARollingRestart` | The node stays paused until a rival has written its rows |
| `TestKnownBugUnorderedStatementsDeadlockAcrossASplit` | Both statements are seen to wait before the holder ends |
| `TestKnownBugABlockThatIsOlderThanAConstraintCannotReadItsRows` | Its statements run one after another |
| `TestKnownBugAVoterThatRestartsJustAfterAPromotionWaitsForTheDeadOne` | **Nothing did** |

**The cause.** That test holds etcd's leader after a promotion, and needs the dead voter to be a member still when it kills two others. If the leader stalled just then, another was elected and removed the dead voter.
The point was also passed after a promotion that had failed, which would hang `TestADeadVoterIsRemovedWithoutAnotherProbe`.

**The fix.** `member.promoted` is passed only after a success. A new point, `member.removing-voter`, is held on every node. The older `member.removing` would not do, since a slow learner may have to be removed first.
The faults and the assertions are the same. No run had shown either failure.

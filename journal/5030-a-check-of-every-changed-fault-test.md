# A check of every fault test that has changed since `e213b35d`

Status: current.
Subject: Fault tests and the checker.

An independent check read the difference from `e213b35d` to `cac6bf93` in every test that existed then, in the harness, in torture, in the simulation and in `.ci`. It asked whether each is as strict as before.
[4601](4601-a-check-of-the-tests-that-the-block-rule-changed.md) and [5020](5020-a-check-of-the-commit-protocol-and-of-bulk-work.md) have judged a part, which is not repeated. Four tests that are newer than `e213b35d` were read too, since they had been changed with the code or after a failure.

**No changed test hid a wrong answer or a lost write. Six had been eased, and are mended. One strict form no longer holds, by design.**

## Eased

| Commit | Change | What was lost | Now |
|---|---|---|---|
| `d8815ed5` | `TestABlockLosesNoWriteDuringAnUpgrade` was deleted with the code for clusters of formats 5 and 6. | Its promise holds between 6 and 7 too, and the rule for blocks is new. One case, of a dropped column, was left. | It is back, against `e213b35d`. Each write that used to fail the block must be kept out after the lock, and must fail it before. |
| `fadf3243` | `TestAdviceOnIndexes` expected `unused` to be false for every index, since all are new. | After the kill of all nodes that column would have been right whatever was lost. | It checks the marks with the grace, and without it across the kills. |
| `16e0ed77` | `TestRandomRequestsNeverShareAnExclusiveLock` had eight sessions in two databases. | Four contended for a lock, where five had. | Ten sessions. |
| `2d73ded6` | `TestOnlyTheCulprit…` failed 2 of 30. Its stalls went from 13% of the time to 10%, and a case of 40% was added. | The limit of 15% could have been anywhere between those. | Exact shares of 14% and 16% pin it. |
| `0b093eed` | A quiet node among 400 sends 10 statements a second, and not 20. | At 20 a statement no longer waits just one round trip, and nothing bounded its wait. That is the cost that [4704](4704-let-slow-rounds-mean-fewer.md) accepts. | 20 is a case again: through a relay, in at most three trips. |
| `a4b411fc`, merged by `ed948e08` | `TestSlowRoundsBring…` begins at 7 ms, and not at 3. | At 3 ms only the 16,000 rounds of smaller clusters bounded the members' load. | A test at 1, 3 and 7 ms bounds it by the new rule, and wants it never to rise as rounds slow. |

**The test of the culprit was wrong, and not the product.** The share is an estimate from probes at random moments. In 5,000 trials each, stalls for 10% of the time counted as grave in none, 13% in 963, 20% in 4,833 and 40% in all. So a case at 13% asserted the luck of its seed.

**The old form at 3 ms fails at 400 nodes:** the members get 8,800 rounds a second, and its bound was 6,000. That bound was given up on purpose. At 250 nodes it holds, with 5,290 against 5,400. It is a ration, and no rule of safety.
On 250 machines the members got no more calls than before ([4911](4911-faults-and-the-hot-order-on-250-machines.md)). Nobody has run 400. The column for 3 ms in 4704 is now that for 7 ms.

## As strict

| Change | Verdict |
|---|---|
| `40efe914`, `TestSpilledRowsArriveOnce` | Stricter. The block that it dropped, which deletes spilled rows, hid writes from the feed. Three such blocks must now be refused. The count of batches is still exact. |
| `fda46f9d`, the known bug of a scan that waits for a commit in doubt | Stricter. It accepted a timeout, and now demands the rows. The limit of a minute only ends a hang: a statement that had waited for the outcome would return other rows. |
| The advice: `TestAdvice`, `TestDatabases` (`311ea93b`), the demo (`5517c4be`) | As strict. They switch the grace off, and expect what they did. |
| The advice: the console's test, and `TestAllThatIsMarkedCanBeDroppedTogether` | As the [new rule](4986-one-rule-for-marks-and-advice.md) says. The first still wants one unused and one redundant index. The second reads another column, and expects the same. |
| `stragglers_test.go` | As strict. A new argument is false, which is the old rule, and all nine cases stand. `tail_test.go` has the new rule. |
| One of the reproductions of earlier bugs, of a shard that is stuck for want of an index's files | As strict. A replica now waits 3 s for a copy before it fetches, and the script looked after 2 s. Its copy also holds the copy, so the replica has no file at all, and the faults and verdicts are the same. It passes, and so does the original with a wait of 6 s. |
| The migration from format 5 (`d8815ed5`) | As strict for what can still happen. Such a cluster no longer serves while it is mixed, which a test demands. The races with the migration are held by fault points. The other deleted tests of mixed clusters went with their code. |
| The upgrade under traffic | It begins at `e213b35d`, with the same traffic and limits. No index needs a rebuild from there, so no test has that rebuild under steady traffic. |
| `TestLimitNothingRemembersWhatAnOldEtcdLacks` | It was a known bug, and accepted two outcomes. It now demands one, which is a stated limit and no fix. |
| The feed's expected messages (`d96a5fab`) | Stricter: each write arrives, where only the outcome did. The known bugs are cases of a passing test. |
| The lock table's transfer | As strict. It now asks that the sharer blocks a writer. |
| Torture and the simulation | Stricter: a severed link, bulk work, and no election before the first fault or panic in a worker. No limit, weight or kept seed has changed. Two seeds in seven leave the plain path, kept ones too. |
| Fault points and switches | Each name that the product had is still there, but `version.five`, which is `version.last`. So no test holds a point that has gone. |
| `testcluster`, `testrun`, `turn` | The limits on a turn are as they were: 10 minutes, and 20 under the race detector or for clients. A test that ends halfway fails. Nothing is retried or newly skipped. |

## Weaker on purpose, and left

| Change | Why it stays |
|---|---|
| A plain `.ci/run` gives the race detector a third of the cluster tests' work, where it had all ([4050](4050-the-race-detector-takes-a-third.md)). | Every test still runs without it. **Only `.ci/run full` is as strict as the old CI,** so a release needs that. |
| The simulation's fresh seeds follow from the sources, and not from the clock. | There are as many, and a failure can no longer be rerun away. But a second run tries nothing new without `FRESH`. |
| The benchmark compares a drop with the time after the build, and not before it ([4900](4900-pool-the-runs-and-judge-with-controls.md)). | That time got a limit of its own. It is no fault test, but the verdicts of the two releases are not comparable. |

We judged by reading, and did not break the product to see each test fail.

**The lesson.** Three of the six replaced an input when the behaviour changed. Keep the input, and change what is expected of it. And when a test goes with old code, ask whether its promise went too.

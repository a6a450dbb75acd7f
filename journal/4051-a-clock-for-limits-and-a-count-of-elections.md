# A clock for a test's limits, and a count of elections

Status: current.
Subject: Fault tests and the checker.

Two kinds of check had been given up because they failed on a busy machine.

## Limits on a wait

The limit of `TestADeadlockThroughWaitJobIsFound` had gone from 4 s to a minute, and that of `TestAQueuedJobObeysLockTimeout` from 1 s to 30. [Journal 1600](1600-a-fourth-check-of-changed-tests.md) had undone both once before.

| Option | Verdict |
|---|---|
| `statement_timeout`, as at first | A stall of the machine uses it up, so somebody would ease it a third time. |
| Count the deadlock finder's rounds at a fault point | It passes if the rounds grow longer, and a lock timeout has no rounds. |
| **A clock that ticks once for each write that the node commits, and at most every 20 ms** | On an idle machine it keeps real time. A stall of the cores or of the disk costs one tick. |

The limits are 4 s and 1 s again. Both tests passed 20 runs of 20 at a load of about 200 on 32 cores. They fail with rounds of 4 s, and with a lock timeout 200 times as long, which the limit of 30 s allowed.

**A wrong guess.** We first planted the long timeout in the queue of jobs, and the test passed. Its statement now times out at the gateway, before it is a job.
`TestLockTimeoutEndsOnlyTheQueuedJobsThatAClientWaitsFor` did not slow down either. So neither test reaches the timeout in `awaitTurn`, whatever their names say.

## Elections

Eleven test files switch elections off, so they cannot notice a replica that gives up on a healthy leader. The simulation's time is its own, so it can forbid that.

The counter of leadership changes would not do, since it includes the first election and every transfer. `ledgerline_replica_elections_total` counts the times that a replica which has known a leader begins a pre-vote.
A transfer has no pre-vote, and a pre-vote that fails counts too. The simulation requires zero at the end of its part without faults, which a fifth of the seeds have. The benchmark prints the counter if it rises.

It was zero in 54 of 54 such seeds. When followers were made to suspect their leader at one tick, the check reported 36 elections, and no other check noticed. Elections in etcd are not counted.

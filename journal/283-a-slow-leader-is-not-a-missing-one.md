# Count at most a second of each round of a read as time without a leader

Status: current.

## The problem

`TestSmallNodesStayInsideTheirMemory` failed three times in one day with a few 57P03 errors. We ran it with all three nodes on one core, and traced every retry. All three runs had such errors, 25 in all.
Every one was "shard N has no leader that can serve the request", at the fourth try of a read. None was a lost schema lease or a lost clock, which is what [229](229-restore-the-four-eased-tests.md) had seen.

The shards did have leaders. A read gave up once it had been redirected more than three times and 10 s had passed since the first time. But one round of a scan took up to a minute, because an overloaded node makes long scans wait for its cores.
So the failed reads were 17 to 93 s old, and those that we looked at had just been told who the leader was.

The failure detector of [280](280-one-failure-detector.md) probably made four redirects likelier. A wrong suspicion ends every scan that is under way on that peer, and may move its leaderships. Each run lost 200 to 500 calls in that way.

## Options

These were weighed by argument.

| Option | |
|---|---|
| A longer timeout | A shard that has lost its majority would hold its clients for longer, and a slower machine would still fail. |
| Do not end scans on a suspicion | A paused node would hold scans for 1.2 s again. Changes of leader and waits for write intents would still redirect them. |
| Restart the timeout whenever some shard answers | It does nothing for a read of one shard. |
| **Count at most one second of each round** | Chosen. A node that cannot serve says so, or is suspected, in about a second. So a real outage still fails a read after 10 s, and no read makes tries without end. |

Only reads are changed. We saw no other request come near the timeout.

## Measured

The test ran with three nodes on one core of a busy machine. No raw results were kept.

| Code | Seconds, for each run | 57P03 |
|---|---|---|
| `64a8e45` | 162, 131 | none |
| Before the fix | 396; two more, partly beside a busy loop, were stopped after about 250 | 3, 2 and 20 |
| With the fix | 341, beside a busy loop; one was stopped after about 440 | none |
| With the fix, and no samples for the planner | 131 | none |
| With the fix, and scans that a suspicion does not end | stopped after about 260 | none |
| With the fix, and a minute's pause after a sample that timed out | 189; one was stopped after about 370 | none in the first; the second was not traced |

No traced read in the runs with the fix reached the old limit, so those runs alone do not prove the fix. `TestASlowLeaderIsNotTakenForAMissingOne` plays the traced sequence, and fails without it.

## The test has also become slower

We have not found the whole cause. The planner's sample of a table with rows of 100 kB times out after 10 s on these nodes, and is started again at once. It took 28% of a node's CPU in one profile, and none in another.
The one run without samples was as fast as the old code. But a pause after each timeout did not bring that speed back in two runs, so we did not keep it.

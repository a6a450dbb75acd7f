# Tests that raced, or assumed an idle machine

Status: current.

CI refused the work twice for tests that fail only now and then. We built each package of `internal` with `-race -tags=invariants`,
and ran it again and again, six or more processes on four cores. In the cases below the system did what it should. [501](501-a-joiner-read-its-log-for-each-message.md) has one where it did not.

| How it showed | Cause | Fix |
|---|---|---|
| Every test of `schema/lease` failed at once | Two data races. Tests wrapped the plane's client while its liveness goroutine read it, and one hook ran on two goroutines. | The goroutine has its own handle, and the hook a mutex. |
| `TestLeasesOfDeadNodesAreDeleted`: 57P03 | Its set-up made 1,000 calls at once. | Eight transactions. |
| `TestALargeCommitIsRefusedWhileTheLogIsBehind` never saw a backlog | It hung the disks before the leader had renewed its read lease. | Each disk hangs once the large entry is in its log. |
| `TestAnUnusedShardStopsRenewingAndStillServes` found no quiet window | Idle shards log the GC limits every 5 s, and the test's scrapes took longer than that. | Those renewals have a counter, and the test bounds them apart. |
| `kv/replica` panicked in 2 runs of 6 | `TestTwoEmptyDisksFormNoRecoveryQuorum` cleared history that a replica had applied. | It drops only what was lost. |
| `cluster/control/member` hung, or died of SIGBUS | Two tests damage the file of a running member. A commit between their reading and their writing reused a page, so they damaged the list of buckets. | They hold commits off meanwhile. |
| `kv/txn`: "the peer is silent", or a lock that was broken early | A stall of 300 ms had a live gateway suspected. | In that package only a stopped or isolated node is suspected. |
| `kv/txn`: a dependent attempt was refused as changed | It is withdrawn after 500 ms, and the test was slower. | The tests of chains switch that timeout off, but for its own test. |
| `TestRecoveryFindsACommitThatTheRowsShardHasDecided` got a later timestamp | It read the clock twice, and needed the readings to be under 80 ms apart. | One reading. |
| `TestOldestUnresolvedPrepareHoldsBackForgetting` had an old attempt accepted | It waited for one shard and asked another, which had fallen idle. | It waits for the shard that it asks, and keeps it in use. |
| `TestStatistics` saw no further sample | The interval between samples had doubled to over two minutes. | It changes the table's size first, which resets that. |
| `TestAnIndexAddsOneParticipantForEachEntry` counted 102 entries for 100 | It needed one round in which none of four statements met a retry. | Each statement needs such a round. |

To repeat such a run:

    go test -race -tags=invariants -c -o /tmp/txn.test ./internal/kv/txn
    seq 40 | GOMAXPROCS=16 xargs -P6 -I{} taskset -c 0-3 /tmp/txn.test 2>&1 | grep -e '--- FAIL' -e '^panic'

## The timeout of `go test`

The packages in `test` share the machine's turns for clusters, and waiting counts against a package's timeout. Every waiting test had the same chance,
so `test/overload`, whose tests run in sequence, queued behind hundreds each time. On a busy machine it ended last, after 337 s of the 600 allowed.
Now each package has one waiter. The last package still takes about as long as all the work together, and under the race detector, with twelve times as much work as cores, ten packages reached the limit of 20 minutes. Some of their tests had never had a turn.
So CI applies its limits of 10 and 20 minutes to each test from when it has its turn, and gives the packages in `test` 45. It runs the unit tests first, with their old limits, so that the clusters do not starve them.

## Cost

One more metric, and two settings that only tests use. CI takes a few minutes longer, since the unit tests no longer overlap the others.

# Refuse statements only when the admission queue has stood for 5 s of CPU time

Status: current.

## Symptom

`TestNothingIsRefusedWhileANodeFailsOver` failed a run of CI. Eleven of about 1,800 inserts got 53000. The load was light,
a peer was paused, and the machine was busy with other work.

To reproduce it we built the test with the race detector, and ran three copies and six busy loops on three cores. Other
work kept the machine at a load of 130 to 490, so the contention for CPU varied. Where we looked, a node got 0.1 to 0.25 of a core.
All figures below were measured.

## Cause

The admission gate refused any statement that had waited 500 ms by the wall clock, in a queue of more than 64 statements a core. One stall
is enough for that. The gate could not tell a node that is asked too much from one that was not allowed to run, nor a standing queue from
one that is draining.

Earlier runs missed it because an insert costs the gateway only 0.2 to 1.5 ms. With a whole core, the queue is gone in time.

## Options

| Option | Against |
|---|---|
| Wait longer, such as 2 s | Any fixed time is too short on some machine. Under real overload, every statement is then that late. |
| Refuse only a queue of many hundreds | It would suit only this test. A hundred statements of a second each are overload too. |
| Count processor time, divided by the cores | Nodes that share a large machine would each seem starved, and hardly ever refuse. |
| Refuse only a queue that stands, as CoDel does, and count only time in which the node had a core | Real overload is refused some seconds later. |

We built only the last. The gate starts refusing once its queue has not been empty for 5 s. Both that and the 500 ms are counted in the
process's processor time. That time is never counted faster than the wall clock, and never slower than a sixteenth of it. So a node with
a core or more at work sees no change but the 5 s. The limit on connections bounds the queue meanwhile.

## What failed

**The gate made its own backlog.** Our first version let nobody in after a slow round of the scheduler (one pass through Go's run queue),
timed by the clock. On a tenth of a core every round is slow. It let in about 25 statements a second, and 4 of 8 runs saw refusals. Now a
round is timed in processor time for new statements. When the round is slow only because other processes have the cores, only long-running
work is made to wait.

**A grace period of 3 s** failed one of three runs. With a sixth of a core the node really could not keep up: it served about 60 inserts
a second. On such a node the test's load is overload, and 5 s only outlasts it.

## Result

Under the contention described above, the test failed 6 of 6 runs before, and none of 15 after. We ran nine more on the final code. The
first three failed, two with 53000 and one with 57P03. They overlapped a further load of ours, and took three times as long as usual. The
other six passed.

`bench/stress`, three nodes on two cores, 6,000 connections, three times the peak for 15 s, one run each:

| | Before | After |
|---|---|---|
| 80% reads: peak, and answered under overload | 22,900/s, 22,300/s | 25,900/s, 23,600/s |
| p99, and refusals | 0.48 s, 1,869 | 0.49 s, none |
| Writes: peak, and answered under overload | 7,500/s, 6,100/s | 8,800/s, 6,700/s |
| p99, and refusals | 0.93 s, 64,535 | 1.66 s, 21,542 |

Runs differ by more than the peaks do, and other changes came in between, so we claim only that they did not fall. The p99 of writes
includes that grace period of 5 s.

No leader changed and no renewal failed. The reads were not refused, because with every connection in use the queue is
still under half a second long. The surplus waits at the client. Below the limit the gate costs 73 ns.

## Left

`TestStatementsThatWaitForALockKeepNobodyOut` has the same kind of limit. Its 300 waiters each ask their shard again every second. Under the detector and
this contention it still saw refusals in three of three runs. With two copies in place of three, and 0.2 to 0.3 of a core each, both passed.

A disk that stalls for seconds on all nodes at once still costs them the cluster's time and their leases. We saw that in these runs, when other
work filled the shared disk's queue, and moved the data to memory. It has nothing to do with the gate.

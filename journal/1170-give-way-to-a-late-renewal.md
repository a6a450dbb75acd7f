# Clients give way to a late renewal

Status: current.

## How it showed

In a run of CI with six times as much work as cores, a lone node lost its lease in `TestManySlowExpressionsCostNoLease` and `TestABusyNodeRefusesNewWorkAndFinishesOld`.
In the second it never recovered: 8 answers, and 175,692 times 57P03. To reproduce it, build a test with `-race -tags=invariants`, and pin it to one core beside seven busy loops.

## The causes

The first and the last were seen in execution traces. The others were found by reading.

1. **Much work never reaches the admission queue:** logins, `SET`, statements without tables, and every refusal for want of a lease. Once the lease was gone, 900 clients were refused at once and came straight back.
   A goroutine then waited 166 ms on average for the core. A call to etcd waits some twenty times, and the timekeeper's term is 1.9 s. So the refusals kept up their own cause.
2. **Each statement that waited for a lease woke every 50 ms.**
3. **A health check that took a second ended the session with etcd,** and so every call under way, though there was no other member to turn to.
4. **Refusals with 53000 took most of the core,** eight for each time slice of admitted work.

Confirming the time ([880](880-confirm-the-time-before-each-statement.md)) is not a cause. A lone node asks nobody, and `ee25312` fails in the same way.

## The fix

- Go's scheduler has no priorities, so the etcd client tells the admission controller when a call has taken 0.4 s. Until that call ends, a login or a request outside a transaction waits
  with the long work if the cores are saturated, and the controller wakes one goroutine of each kind for each core. A node whose etcd is away, and whose cores are not saturated, holds no request back.
- The pause of a statement that waits for a lease doubles, up to a second. A renewal still wakes it at once.
- A check of etcd's only voter may take 5 s.
- While long work is held back, one statement a core is refused at a time. A session's follow-up statements skip a long queue as soon as that is overdue, and not only once refusals have begun.

When a lease may be used has not changed.

The tests are `TestAFloodGivesWayToALateRenewal`, `TestClientsGiveWayToALateCall`, `TestALateCallLetsInOneStatementAtATime`, `TestRefusalsLeaveTheCoresToLongWork`,
`TestAFollowUpSkipsALongQueueThatIsOverdue`, `TestAStatementThatWaitsForALeaseSeldomWakes` and `TestASlowCheckOfTheOnlyVoterFailsNoWrite`.

## Measured

Each figure is one run, under the race detector.

| Test, and share of a core | Before | After |
|---|---|---|
| Slow expressions, 1/8 | Failed, with 1,384 times 57P03; at `ee25312`, 1,197 | Passed three times, of which two with the whole fix |
| Slow expressions, 1/16 | Not run | Before the last change, out of time at 1,855 of 2,000 statements |
| Busy node, 1/8 | Failed, with 3,666 times 57P03 | Passed, in 243 s |
| Busy node, 1/6 | Failed, with 67 of 100 answers in time | Passed |
| Busy node, 1/4 | Failed, with 72 | Passed, before the last change |

Without the last item of the fix, the busy node kept its lease at 1/8 of a core, but gave only 17 answers in time. With fewer refusals alone it gave 67.

## The cost

While a call to etcd is late on a saturated node, a request may wait behind all the others, even one for a system view. The overload of a node that has long work is refused more slowly, and so waits longer.
A connection to etcd's only voter that has gone silent is replaced after 5 s, where it took one. Throughput on a quiet machine was not measured.

Commits, compactions, open transactions, TLS handshakes and other nodes' requests still do not give way.

## A test that was wrong

`TestASlowReaderGivesUpMemoryThatOthersWaitFor` failed in the same run, with 53200. Its statement counted the characters of a 12 MB literal for each row. On 1/8 of a core the node was slower than the slow client,
never waited for it, and rightly left it its memory. The statement now measures the literal once. It failed twice of two before, passed twice of two after, and still fails without the fix of journal 965.

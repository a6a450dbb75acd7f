# Failures under the race detector, at a load of 200

Status: current.

One run of CI shared its machine with much other work. [1130](1130-a-stalled-gateway-keeps-its-locks.md) has one of its failures. These are the others, and one from journal 1110.

## `TestLargeCommitsSurviveAPowerCut`: "a row stays locked"

No row was locked. We restarted the cluster from the failed run's disks, and the check's `SELECT id FROM torture1_large FOR UPDATE NOWAIT` succeeded, but took 3.0 to 5.6 s where the check allows 3.
Over half of the gateway's processor time was in `debug.Stack`: in such a build Pebble records a stack trace for each file that a lookup opens, and each of the 1,051 locks is a lookup.

The test was wrong, since it took a slow statement for a held lock. It now locks that table in 16 statements, each with the same limit.

## `TestStatementsThatWaitForALockKeepNobodyOut`: 53000

Measured under the detector: its 1,200 inserts cost 3.5 s of processor time alone, and 3.7 s beside the 300 waiters. With only the waiters, which ask again by the clock, the node uses 0.11 of a core.
A node refuses once its queue has stood for 5 s of processor time ([81](081-refuse-only-a-standing-queue.md)). By arithmetic that happens when it gets less than a third of a core, while the clients offer work for most of one.
So the node is overloaded in earnest, and 53000 is its documented answer. We did not reproduce the failure, and changed nothing. Waiters that asked less often as they waited would lower that threshold.

## Read from the logs, and not reproduced

| Test | What happened |
|---|---|
| `TestManySlowExpressionsCostNoLease`, `TestABusyNodeRefusesNewWorkAndFinishesOld` | The lone node's own etcd did not answer for seconds, so it lost the time and its lease, and gave 57P03. |
| `TestAnIndexAddsOneParticipantForEachEntry` | One round took over two minutes, so there was no second. In it nodes suspected each other, which adds calls. |
| `TestASlowReaderGivesUpMemoryThatOthersWaitFor` | The waiter got 53200 after 30 s. A connection is ended only for time in which it waits for its client, and a starved node probably spent the time making rows. |

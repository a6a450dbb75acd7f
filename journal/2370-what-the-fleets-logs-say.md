# Audit at one snapshot, and three things that the fleets' logs correct

Status: current. It corrects [2260](2260-the-first-fleet-of-format-6.md).
Subject: Benchmarks and runs on separate machines.

## The audit

It compared readings of different times, and so failed while writes of an overload were still committing.

| Option | |
|---|---|
| Wait until `pg_stat_activity` shows no writer | It leaves out a node that is silent for 3 s, and a prepare can commit after its session has ended. |
| **Read at one snapshot** | Needs no wait, and holds whenever a write commits. |

Each index and its table are read in one block. For the table's digest the coordinator exports its snapshot, and the clients read their uncertain orders at it.
Each client first gives its time, and counts as uncertain whatever was acknowledged after that. The test changes one order all through an audit, and failed before the change.

## The late commits had clients

We had written that 1,700 updates committed after their clients had gone. **The clients were still waiting.** A request may be sent 20 s after it was due, and is then given 20 s, but a step reports 22 s after its phase, with "no answer came".
On the coordinator's node the bulk of the commits ended at about 20:40:03, the step at :15, and the last commit came by :22, inside those 20 s.
The server needs no change. It ends a statement within a second of its connection's closing (`watchDisconnects`), and the driver sends a cancel request besides.

## The two 40001s were blocks

We had taken them for single statements, since the report did not say which request had failed. It does now.
A statement by itself returns that error only after at least 15 retries, and `sql_retries_total` did not rise on any of the 62 gateways in that phase.
So both came from the block over two orders. The phase had 62 changes of leader, 36 cascading aborts, and one refusal of a changed row. We infer that each block lost a row's lock with its leader, and that another writer then took the row.
That is the documented answer, and [411](411-shorten-the-run-queue-while-a-lock-has-a-queue.md) says why it is not hidden.

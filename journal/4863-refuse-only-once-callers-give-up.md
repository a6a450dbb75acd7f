# An overloaded shard or row refuses work, but only once its callers give up

Status: current.
Subject: Overload and memory.

Two gateways sent one shard three times its capacity of scans, with a `statement_timeout` of 1 s. The leader started all of them and shared its core evenly,
so all ended late: 9 to 16% of the capacity was answered. With clients that hang up it was 1%. Only a gateway had a gate ([60](060-admission-gate.md)), and it watches its own cores.

**Each shard now has a gate for long scans, which is open until 16 of its callers have given up within a second** (`admission/gate.go`, `overload.go`).
While it is closed, two scans a core run, each to its end. The rest wait in the order of their snapshots, so a statement's second page passes a new statement's first.
A scan carries its statement's remaining time. It is refused at once if the queue's recent rate says that it would spend a quarter of that waiting.
A scan without a deadline is never refused, but lets newer ones pass once it has waited a quarter as long as others did before they hung up.

| Option | Why not |
|---|---|
| A gate that is always closed | A scan of 300 keys would wait for whole pages of every report, where it now waits for slices of 150 µs. And a stall or a noisy machine would refuse work. Opening late costs the first timeout's worth of an overload. |
| A gate before the scan begins | Most scans without a limit are short, and those of the main job must not queue. So the first 128 keys are free, and a refused scan has wasted them. |
| One gate for the node | Other shards would wait behind the hot one. |
| Newest first, with no deadlines | A statement of several pages would lose at each page. |
| Refuse with 53000 | A routine's `WHEN OTHERS` would catch that and go on, where PostgreSQL's timeout would have ended it. The refusal is 57014, as the timeout is. |

At three times the capacity, 68 and 73% of it are now answered (two runs, on a machine whose cores compilers kept busy). The aim was 80%.
We did not measure where the rest goes. Each refused scan has been decoded, has compiled its filter, and has read its free keys.

## A hot row

Blocks that lock, read and update one row collapsed in the same way, to 0 to 8%: the lock went to a waiter that was about to give up.
A lock's queue now has the same judge, and a request for a lock carries its remaining time. Behind a holder that is stuck nobody is refused, so such a wait still ends as in PostgreSQL.

| The queue may take | It is measured from | Kept, over 12 s | In the seconds without a stall |
|---|---|--:|--:|
| Half of the time left | its first timeout | 28%, 30% | 48 to 61% |
| A quarter | its first timeout | 38% | 50 to 62% |
| A quarter | when it is long | 20% | not recorded |

These are single runs on that busy machine, and its noise is larger than their differences. **The aim of 50% is missed.** The refusals work: after the onset hardly a statement timed out.
But the holder makes three round trips through its client, and that client, one Python process, also sends every refused transaction's `BEGIN`, `SELECT` and `ROLLBACK`.
It was 50 to 70% busy, and a holder's `UPDATE` took 2 to 3 ms in place of 0.8, and 50 to 100 ms whenever the client fell behind. Measuring from the first timeout was a mistake: a collapsed queue took three seconds for the 32 turns that give its rate.

`TestAGateKeepsItsGoodputInAnOverload` offers statements of two pages in simulated time, with deadlines and with clients that hang up: over 90% is answered, and all within 2 s of the overload's end.

**Not covered.** Reads by key, short scans and commits have no gate at the leader. A statement that fans out can be refused by one shard after others have worked for it.

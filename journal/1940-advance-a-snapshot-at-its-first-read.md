# Let a query's first read advance its snapshot

Status: current.
Subject: Time.

## The problem

A query took its snapshot, read beside a round of the time quorum, and ran again if a register was above that snapshot. On busy cores some commit had nearly always raised one by then.
So the node went back to confirming first, and a read took two round trips and was woken twice. [Journal 1712](1712-what-the-time-quorum-costs-at-the-peak.md) inferred this.
The counters agree: 2.4% of the mix's queries ran again at the peak, about all that the rule for giving up allows. A query in a block always confirmed first.

The floor is one round trip for each query, since only another node can tell a frozen one the time.

## The decision

Until a statement has read something, its snapshot is only a number. So the first read may raise it ([`txn/check.go`](../internal/kv/txn/check.go)):

| The first read goes to | What happens | Round trips |
|---|---|--:|
| One other member of three | That reads at its own register, if that is later. Its vote says where. | 1 |
| This node alone | It waits for the round, and reads at the highest answer. | 1 |
| Several nodes, or one without a vote | It runs beside the round, and is repeated if that was ahead. While over 5% are, it waits first. | 1 or 2 |

**There is no new rule of safety.** Nothing trusts a clock, so the node's might as well have given the later time. The same tests are then made of it: it must be inside the very grant of the schema lease that the statement began under,
and that grant's last read is raised, so that it is not given back too soon. The check of the quorum is as before. If the lease does not allow it, or the statement has used its snapshot as a value, the statement runs again.

Running again is now rare, so queries in blocks read this way too: the first of any block, and later ones under READ COMMITTED unless the schema has changed, locks have been lost, or others queue behind the block.

| Option | Why not |
|---|---|
| The leader says that its keys have nothing newer (the proposal of 1712) | It is a new rule, fails on hot rows, and does not help a query's second read, as through an index. |
| The leader reads at its own `Latest` | That is ahead of the gateway's clock, whose next statement could then go back. |
| Write to all registers and read one | A frozen node could not be fenced without trusting its clock. |

## Measured

Three nodes on 8 cores of a quiet machine, 3 million rows, 384 connections. A scratch build changed its variant every 0.4 s, 30 turns each; differences are medians of the turns' ratios, and those under 3% are noise.

| The mix at its peak | Requests a second | CPU µs each | Median read, ms |
|---|--:|--:|--:|
| As before | -7% | +7% | 8.0 |
| **The first read advances** | 37,600 | 198 | 6.5 |
| No confirmation at all, which is not safe | +6% | -5% | 6.6 |

At 24,000 a second the CPU and the median read did not change: there, most checks had succeeded already. sysbench's `oltp_read_write` went from 0.30 rounds a statement to 0.21.

## Wrong guesses

- From 1712 we expected 15 to 20% at the peak. The whole of `Confirm` was 12% on this machine, and half of that is left, for writes and for reads of the node's own shards.
- A query in a block first gave its table locks back before it ran again, in case its node's lease had ended. But one that has waited for a lock always runs again, and would have lost its place. It now gives back only locks that are lost.

## What is left

A write still waits for a round before its work, and a block for another before its commit: 5 of `oltp_read_write`'s 20 statements, and 5 of pgbench's 7.
A call for a lock could carry a vote as a read does. But a lock that a stale statement took cannot be given back, and a pushed-down update commits, so the leader would have to refuse unless its vote covers the snapshot.

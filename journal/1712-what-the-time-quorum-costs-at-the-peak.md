# What the time quorum costs at the peak

Status: current.
Subject: Time.

## The problem

After [journal 1711](1711-hide-the-rounds-of-the-time-quorum.md), three nodes seemed a sixth slower than `32c6bd69`, and 72 served 0.59 of what `ee25312` does, against an aim of 0.8.
Table locks, row-lock modes, type inference and the cap on threads were suspects too. The figures are in [time-quorum.txt](../bench/results/time-quorum.txt).

## The method

Two runs of one binary differed by up to two fifths, and a difference of profiles showed only renamed functions. So a scratch build chose its variant by the wall clock,
every 400 ms and in a changing order, on all nodes of one running cluster. Differences of 10% then show. Those under 5% are still noise.

## Where the time goes

| Taken out, which is not safe | 3 nodes | 72 nodes |
|---|--:|--:|
| `Confirm` and checks | +13%, +23% | +42% |
| Only `Confirm`; checks stay | +26% | +39% |
| The commit wait's raise | -4%, -4% | +7% |
| The whole quorum | +21%, +24% | +59%, +58% |
| The gateway's receipts | -5%, +3% | +7%, +6% |
| The quorum and the receipts | | +85%, +83% |

Without both, 72 nodes serve 71,000 and 76,000 requests a second, no less than `ee25312` did in other runs. That leaves nothing for the other suspects.
The cap on threads cannot act here, since the supervisor gives each of those nodes two.

The cost is more the wait than the calls. Clients that wait for a round are missing from the batches of all else: a request has 0.29 fsyncs against 0.20.
With 64 connections to a node in place of 16, the quorum leaves 0.69 of the peak in place of 0.63.

**At the peak, reads seem to confirm first nearly always.** This is inferred, not counted. A failed check adds 1/256 to the share of misses, and at 5% about 80 statements must confirm first to take that off.
So "1.3% run again" does not say that checks succeed: it is all that the rule allows. It fits that checks cost nothing more once `Confirm` is free.
On busy cores a round reads the registers milliseconds after the snapshot was taken, and some commit has raised them by then.

## What was tried

| Change | 3 nodes | 72 nodes | Kept |
|---|--:|--:|---|
| Every call to a member is urgent | -3%, +8% | +3%, +5% | Yes. The gain is near the noise, but it is less code. Journal 1711 had undone it by counts of writes alone. |
| No relays | | +7%, +1%, +10%, +9% | Yes: they begin above 96 nodes, in place of 48. A request makes 0.62 calls for rounds in place of 0.27. Where between 72 and 400 nodes relays begin to pay is not measured. |
| A member answers on the connection's reader | +3%, +2% | 0%, -1% | No. A full outbox would block the reader. |
| Urgent calls to relays too | | -2%, +4% | No |
| Rounds at least 4 or 10 ms apart | | -1% to +3% | No |
| Rounds always overlap | -7%, +2% | +9%, +8% | No. It gave no more once relays were gone, and it raises the members' load. |
| The commit wait's round always begins with the prepare | -2%, -2% | +3% | No |
| A query never confirms first | +13% | -12% | No; one run of each. It is worth another look where votes replace rounds. |
| The coalescer ignores the clock's quick calls | +2% | -5% | No |
| It always waits 1 or 4 ms | | -17%, -33% | No |

## The result

Three rounds, the binaries in turn. Each latency is at half of that binary's own peak.

| | `ee25312` | `32c6bd69` | Now |
|---|--:|--:|--:|
| 3 nodes: peak, 1,000/s | 77, 65, 68 | 57, 50, 48 | 58, 51, 49 |
| Median read, ms | 0.53, 0.63, 0.56 | 0.97, 1.03, 0.90 | 0.71, 0.71, 0.67 |
| Median write, ms | 1.86, 2.21, 2.02 | 2.32, 2.45, 2.13 | 2.53, 2.58, 2.43 |
| 72 nodes: peak, 1,000/s | 67, 62, 71 | | 42, 38, 42 |

Three nodes match `32c6bd69`'s peak, as they nearly did before these changes. A read takes 1.34, 1.13 and 1.19 times `ee25312`'s.
**A write is 5 to 14% slower than at `32c6bd69`, and 72 nodes serve 0.59 to 0.63 of `ee25312`'s peak. Both miss their aims,** and no schedule of rounds that was tried comes near.

## What could

A check fails when any commit anywhere is above its snapshot, though it matters only if that commit wrote what was read. A leader could say that the keys have no version or prepared write
above the snapshot, and when its lease ends. If the round's highest register is below that end, and inside the schema lease, the answer would be the same at that later time.
Reads by key would then stay beside their rounds at any load. That is a new safety rule, so it needs the model and the simulation's freezes first. It is neither built nor measured.

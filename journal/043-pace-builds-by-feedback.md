# Pace a build by feedback on the traffic's latency

Status: current; [74](074-keep-feedback-pacing.md) and [105](105-build-workers-sleep-for-others.md) change the controller.

## The problem

A build should take the CPU that the traffic leaves. An earlier experiment found that OS
priority does not protect the tail, so we pace by feedback. We did not build the
alternatives, a fixed share or a priority, until later: see journal 74.

## What it does

Work runs in 1 ms slices. The *share* is the number of cores that background work may use.
All workers reserve their slices on one timeline, where a slice takes up its length divided
by the share. That needs no lock across I/O, and holds for any number of workers. Every
50 ms a controller adjusts the share, aiming for 1% of latency samples to exceed a limit.
The limit is the p99 from before the build, plus 1.5 ms or a fifth. The signals are the
latencies of reads, writes, the log's fsync and Go's scheduler. The minimum share is a
thirty-second of the cores. With no clients there is no limit.

## What failed

**One share for all signals.** In each tick, the worst signal lowered the share. It stayed
at its minimum with 2.5 of 8 cores idle. Four signals that each have a 0.7% tail look like
one with 2.8%. Each signal now has its own share, and the least counts. A test feeds it
noise alone.

**Pacing only the build's own work.** In the demo on two cores, at a quarter of peak, the
build was at its minimum share and reads still queued for 270-550 ms. The cores were full
of the flushes and compactions that the ingests had set off. Those now take slices from the
same share, during a build and for 10 s after, unless the store falls behind. Measured, in
turn:

| p99 of reads, ms | before | during | after |
|---|---|---|---|
| paced | 8.5 | 40 | 37 |
| not paced | 9.5 | 553 | 373 |
| paced | 8.0 | 28 | 30 |

**Starting at a quarter of the cores.** Three nodes on one machine start together, and
took six cores of eight. It now starts at twice the minimum share.

**Sorting all shards side by side.** They ended together, and twelve ingests came within
4 s. A job now runs only as many sorts as its share can keep busy.

**Counting only a node's own clients.** A node that served other nodes' clients would have
thought itself idle. We found that by reading, not in a run.

## Where it stands

No run of ours was unharmed. At 15,000 requests a second on 8 cores, 20 million rows took
40 s with the share at its minimum, before most of the changes above. Between ingests, p99 of
reads was 3-7 ms a second against 2.7 before. After the build, with nothing running, it was
4.1 ms: maintaining the new index takes most of the allowed rise in p99 by itself, and no pace can
give that back. Later runs were swamped by other work on the machine, with p99 up to 77 ms
in seconds before any build.

The last run had every change, 20 million rows and 12,000 requests a second. The build took
33 s, on a share of 0.25-1.1 cores a node. p99 of reads went from 7.2 ms to 48, and of writes
from 20 to 65. Most seconds were at 6-14 ms for reads; four were at 42-141 ms. We did not find
out whether ingests or the machine's other work caused those.

Next, on a quiet machine: take the baseline from short pauses in the build, so that the
controller reacts only to the harm that the build causes.

[105](105-build-workers-sleep-for-others.md) changes the baseline and the minimum share, and paces
compactions at all times.

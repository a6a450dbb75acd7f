# Make build workers sleep when others want the core, and use a median baseline

Status: current.

## The problem

With [104](104-side-write-buffer.md) the ingests stopped stalling anything, and p99 still doubled during a build. We logged each 50 ms tick
of the controller beside Pebble's events and Go's collections. All figures are ours.

## What the log showed

**The baseline, the latency that the controller compares with, was distorted.** Old samples faded with a half-life of 2 s, so by our arithmetic a peak that had
ended 10 s earlier still made up 6% of it, and was its p99. The share rose to 2 cores a node while p99 of writes doubled. The baseline is now the median of the last seven
seconds' p99. If a tick has more slow samples than one cut of the share can answer for, the excess is now carried over as a debt, and cuts the share in later
ticks. The controller now raises its latency limit only if the limit is exceeded for seconds while the share is at its minimum.

**Go's garbage collections.** Each took 16-26 ms, on all three nodes at once, every 8 s. That alone is near one request in a hundred. The gap is now 24 s.

**Flushes and compactions** come on all replicas at the same moment. They now keep to the pace whenever there is traffic, unless the store falls behind.

**Draining the side writes.** Reads took up to 41 ms while the ingests ran, with fsync normal and the share at its minimum. A node's shards drained their
side-write buffers at once, unpaced. Now they are paced. The slow reads that remain there come with a collection.

**Not the disk.** In an experiment, deleting 128 MB raised p99 of a small fsync from 0.7 ms to 3-5 ms, spaced out or not. We left deletions alone.

## How a worker should yield

A synthetic worker on each node changed its way of yielding every 0.3 s, under 19,000-21,000 requests a second, on a busy machine. Work is in thousands of units.

| Run | Way of yielding | Work | p90 of reads, ms |
|---|---|--:|--:|
| 1 | no worker | 0 | 1.1 |
| 1 | slices of 1 ms | 57 | 4.3 |
| 1 | and `sched_yield` within them, as before | 54 | 2.2 |
| 1 | `Gosched` instead | 51 | 3.9 |
| 1 | paced, on `SCHED_IDLE` threads | 24 | 1.3 |
| 2 | `sched_yield` | 69 | 2.3 |
| 2 | `sched_yield`, at 0.6 of the share | 42 | 1.5 |
| 2 | sleep 1 ms once another thread has run during a yield | 56 | 1.5 |
| 2 | paced, at nice 19 | 67 | 1.6 |
| 3 | no worker | 0 | 0.7 |
| 3 | sleep once another thread has run during a yield | 88 | 2.4 |
| 3 | and all other workers sleep too | 80 | 1.4 |
| 3 | **and also when a goroutine waits** | 45 | 0.9 |
| 3 | paced, at nice 19 | 88 | 3.1 |

Low priority does well at times, but a starved thread may hold a lock, and a process cannot take its priority back. A worker that sleeps holds nothing.
A job no longer limits how many sorts run at once; that limit existed only to spread out the ingests.

## Builds

20 million rows at half of peak, on a quiet VM. Other changes landed between the rounds, among them 4 threads for a node instead of 8.

| Round | | Build, s | p99 of writes, ms: before → during |
|---|---|---|---|
| 1 | old baseline, yield only | 11.4, 11.5 | 4.5 → 15, 4.7 → 13 |
| 1 | old baseline, each worker sleeps | 10.9, 10.0 | 4.5 → 9.6, 4.2 → 9.5 |
| 1 | the same, with an allowed rise of 1 ms | 11.9, 13.1 | 4.1 → 7.7, 4.5 → 9.0 |
| 2 | new baseline, all sleep | 32.2, 29.0, **17.9** | 4.3 → 15, 3.7 → 7.2, **4.4 → 5.7** |
| 2 | and for goroutines too | 32.5, 29.0, **28.8** | 3.9 → 8.5, 3.9 → 6.8, **4.0 → 5.7** |
| 3 | paced draining of side writes, sleeps of 0.5 ms | 36.9 | 4.7 → 8.1 |
| 3 | sleeps of 0.1 ms, allowed rise 1.25 ms | 42.3 | 5.7 → 7.7 |

Only the two in bold were unharmed. In round 3 the host was busy, compactions ran throughout, and two more runs passed our limit of 70 s for the whole run. We
then doubled the minimum share, to the quarter of a core that round 1 had. That was not measured on the quiet VM. [143](143-minimum-share-of-a-quarter-core.md) gave a
two-core node the same.

## What is left

Keeping p99 within its limit makes a build up to three times slower, and the limit is still not kept reliably. The traffic's CPU rose too: a build cost 10
CPU-seconds in round 1, and up to 25 with short slices. With 4 threads a collection stalls reads for 30-45 ms, and the debt for those slow samples keeps the
share at its minimum for a second.

One run of the final code, with 8 million rows on a busy machine: 8.5 s at 21,600 requests a second. p99 of reads went from 4.5 ms to 5.3, and of writes from 11 to 14.0, against a limit of 13.9.

# Give a build at least a quarter of a core

Status: current.

## The problem

On two-core VMs a build took 11 to 25 s, for one or two CPU-seconds a machine ([118](118-second-run-on-separate-machines.md)). That is about a tenth of a core,
and the pace's minimum share was an eighth. So the share was at its minimum, or the build got even less.

## Why

- **The latency signals cannot raise the share.** In a rehearsal on six VMs, p99 of writes was 60 ms before a build, 78 during it and 74 *after* it. Maintaining the new index alone uses
  up the allowed rise in p99. And among 400 machines nearly all of a statement's time is spent on the others. Some node will always be at its minimum share, and each phase waits for it.
- **A worker that woke late lost the time.** It could catch up 2 ms. With every sleep 6 ms late, a minimum share of a quarter gave less than a seventh, by arithmetic.
- **Waiting for a pull was charged as work** ([141](141-shuffle-at-800-shards.md)).

## What we do

The minimum share is at least a quarter of a core, as it already was with four threads. A worker that wakes late may now make up 10 ms of lost time, unless other work wants its core.
Waits for pulls are left out. The signals are unchanged, and still raise the share where there is room. Outside a build, compaction has the quarter that it had.

A more forgiving baseline would also lift noisy nodes above the minimum share. It would do the same for quiet ones, where [119](119-leave-the-pace-as-it-is.md) found no room to spare. We did
not try it.

Our first version passed each slice's lateness to the pace's controller. It lost the credit after one slice, and reached 0.22 of a core in the test. The larger constant is simpler and
reaches 0.25.

## Measured

Not on VMs. Five local nodes on two cores each, with 750,000 rows each, 24,000 requests a second, and made-up noise: [the output](../bench/results/pace-two-cores.txt) says what. In the order run:

| Pace | Build, s | The most that a node worked, s | p99 of reads, ms: before → during | Of writes |
|---|--:|--:|--:|--:|
| old | 9.6 | 1.21 | 48 → 95 | 56 → 113 |
| new | 5.1 | 1.25 | 64 → 73 | 74 → 86 |
| new | 3.2 | 0.73 | 78 → 91 | 94 → 109 |
| old | 7.3 | 1.22 | 59 → 53 | 70 → 68 |

The busiest node's work over the build's time is 0.13 and 0.17 cores with the old pace, and 0.24 and 0.23 with the new. So the minimum share does determine the build's time, and a build
now gets all of it. Both new runs stayed within 1.25 times. But the noise is as large as the effect, and four runs say little about harm.

An earlier try at 12,000 requests a second gave 7.2 and 4.5 s for the old pace. Its two runs of the new were void: we had built them on a later format of the log than the data's.

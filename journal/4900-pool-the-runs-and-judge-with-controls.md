# Pool a series' runs, and judge them beside controls

Status: current. It replaces the rule of [0](000-the-main-job.md) for *unharmed*.
Subject: Benchmarks and runs on separate machines.

## The problem

No run of the last release counted as unharmed, and neither did runs with no DDL at all. Three faults of the benchmark did that.

1. **A drop was compared with the time before the build.** By then the table had one more index, and 4% of the requests read it. That standing cost (p99 of writes 7.0 ms before, 13 after) was charged to the drop.
2. **One second decided.** A drop's phase has about 6,000 writes, so its p99 rests on 60 of them, and one flush or collection makes that many.
3. **The search for the best connections stopped at the first doubling that gained under 5%,** and began on cold caches. PostgreSQL was once measured at 512, a fifth below its peak at 64 ([4450](4450-a-manual-of-rules.md#a-figure-that-flattered-us)).

## The options

| | |
|---|---|
| Wider limits | They would hide real harm as well. The limits stay as they were. |
| The median of the runs' p99s | Two runs of five could be as bad as they liked. |
| A longer phase for the drop | Its quiet seconds would dilute those with the work. |
| **Pool the histograms of five builds and 20 s** | Chosen. Each phase's histogram is now in the run's file, about 2 KB. |

Pooling alone could hide one bad run, so no run may pass twice the limit, and no second twice the controls' worst. Comparing a drop with *after* could reward a build
that leaves its work for later, so *after* has a limit of its own, and begins once the nodes hold no work for the build.
If the controls count as harmed, the machine cannot tell, and the verdict says so in place of blaming the build. `TestSeries` has a case for each rule.

A series that is too short is inconclusive whatever its figures. The quicker builds become, the more of them it needs: at 2 s each, ten.

The search now warms up first, tries each doubling from 32 to 2,048 until the rate has twice been a tenth lower, and keeps the highest. Our first version stopped at one such fall, and in a rehearsal on busy cores that was a stall, at 8 connections.

## The first series

The first run of the mended benchmark had half an hour, so three builds and no controls (raw results: `git show 6c905b32:bench/results/tallow-pooled.txt`). Its host was busy, and one commit's peak ranged from 54,000 to 80,000.
Our peak was at 1,024 connections in every run. At half of that the last release took 6.7 to 11.8 s, where the manual had quoted 4.3 at 512; we cannot tell how much of that is the host.
The one quiet turn built in 2.8 s at PostgreSQL's rate. A full series, with controls and on a quiet machine, is still owed; [4915](4915-four-systems-side-by-side.md) comes closer.

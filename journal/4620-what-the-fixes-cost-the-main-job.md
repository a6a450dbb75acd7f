# The fixes of wrong answers show no cost to the main job

Status: current.
Subject: Benchmarks and runs on separate machines.

**The question.** Since `e213b35d`, table locks name columns, commits carry transcripts, panics are contained and sequences have privileges. What did that cost the Tallow run, and where do we stand beside PostgreSQL 15?

**The method.** The systems took turns on eight cores of a 32-core VM that ran nothing else, with 10 million rows, three copies and `--warm-up 15s --after 5s`. Ledgerline had 512 connections, and PostgreSQL 64, the better number in [4450](4450-a-manual-of-rules.md#a-figure-that-flattered-us).
**Each side built its index at half of its own peak, so the builds ran under different traffic.** The [raw results](../bench/results/tallow-format-7.txt) have the commands. These are all the runs, in order:

| System | Offered, a second | Build, s | Peak with the index, a second for each core | Unharmed | Every answer right |
|---|--:|--:|--:|---|---|
| `e213b35d` | 18,311 | 5.44 | 6,811 | no: build, drop | yes |
| `ebff1c48` | 29,663 | 4.87 | 9,142 | no: build, drop | yes |
| PostgreSQL | 18,364 | 7.80 | 7,050 | no: before, build, after | yes |
| `e213b35d` | 27,983 | 4.16 | 8,545 | no: build, drop | yes |
| `ebff1c48` | 31,159 | 3.86 | 9,379 | yes | yes |
| PostgreSQL | 18,159 | 6.21 | 6,832 | no: build, after | yes |
| `e213b35d` | 29,459 | 5.25 | 7,572 | no: after, drop | yes |
| `ebff1c48` | 31,483 | 3.27 | 8,652 | no: drop | yes |
| PostgreSQL | 25,003 | 7.15 | 7,842 | no: build, drop | yes |

No request failed. A harmed run exits with status 0, so read its verdict. Each ratio below is that of the medians, with the range of the three neighbouring pairs in brackets.

| `ebff1c48` over | Build time | Peak for each core |
|---|--:|--:|
| `e213b35d` | 0.74 (0.62 to 0.93) | 1.21 (1.10 to 1.34) |
| PostgreSQL | 0.54 (0.46 to 0.62) | 1.30 (1.10 to 1.37) |

**The answer.** No cost shows. The goals, a third of PostgreSQL's build time and twice its requests, are not met, and two of our three runs were harmed.

**What these runs cannot show.**

- *A gain.* The new commit won every pair, but none of the fixes aimed at speed, and we traced no cause. The old commit's peaks differ by a quarter among themselves, and [an earlier series](../bench/results/tallow-format-6.txt) gave `2eef456d` 8,576 to 9,265, much like the new commit's.
  The order was fixed too: the old commit always ran right after the compiler or PostgreSQL. A cost of a few percent would be lost in this noise.
- *That we serve more than PostgreSQL at its best.* No other number of connections was tried. Its 55,000 to 63,000 requests a second are about what 512 connections gave in that series, and far below the 75,000 to 96,000 of 4450, with 5 million rows on another VM.
  Its writes had a p99 of 23 to 82 ms at the first peak, so the disk may have held it back; that was not measured. The 0.8 to 1.0 of 4450 is not refuted.
- *That harm has become rarer.* One unharmed run of three, against none, may be chance. There was no control run.
- The cost of each fix alone, or of statements that the Tallow mix lacks, such as those that use sequences or wait for a table lock. Nor do they show builds at equal traffic, larger tables, separate machines or faults.

# The baseline, the last release, this code and PostgreSQL, side by side

Status: current. It follows the first series of [4900](4900-pool-the-runs-and-judge-with-controls.md).
Subject: Benchmarks and runs on separate machines.

## The question

Most changes since `e213b35d` were timed on a busy machine, where none showed a gain in seconds for the main job. Do they add up to one, and at what cost?
The systems took turns for 52 minutes on eight cores of a VM that ran nothing else, with 10 million rows, three copies and fsync ([raw results](../bench/results/tallow-pooled.txt)).

**The build takes 0.72 of the last release's time, and the peak has not moved. Neither goal is met, and no series shows that the traffic is unharmed.** No request failed, and every answer was right.

## Every run

In the first turn of `02cf48f9` the host kept the VM's cores waiting for 610 s, and in the nine others for 0.3 to 3.6. That turn is counted everywhere.

| | `50bbf63` | `e213b35d` | `02cf48f9` | That, at PostgreSQL's rate | PostgreSQL 15 |
|---|--:|--:|--:|--:|--:|
| Build, s | 20.3, 17.7, 19.9 | 4.3, 4.6, 4.4 | 13.3, 3.1, 3.4, 3.2, 2.9 | 4.8, 3.3, 2.5, 2.9, 2.3 | 7.3, 6.9, 6.8, 7.9, 6.8 |
| Its CPU, s | 8.1, 4.4, 8.0 | 5.8, 6.1, 5.3 | 15.9, 5.6, 5.0, 4.9, 4.2 | 9.6, 5.4, 5.9, 5.2, 4.1 | |
| Offered, thousands a second | 24, 22, 22 | 30, 29, 34 | 38, 31, 35, 33, 37 | 20, 27, 19, 26, 25 | The same |
| Peak with the new index | 28, 31, 34 | 65, 61, 65 | 29, 65, 63, 61, 65 | 40, 60, 60, 62, 67 | 56, 64, 55, 59, 61 |
| p99 of writes before, ms | 27, 50, 22 | 8.1, 8.3, 8.4 | 1,745, 6.7, 8.5, 7.9, 8.6 | 15, 7.2, 5.7, 6.5, 6.4 | 44, 12, 8.3, 10, 12 |
| During | 1,974, 1,638, 1,638 | 13, 9.7, 11 | 1,802, 9.3, 10, 9.9, 10 | 14, 9.9, 7.4, 8.5, 7.0 | 68, 61, 63, 28, 32 |
| After | 1,565, 660, 1,278 | 11, 12, 13 | 2,032, 11, 13, 13, 12 | 18, 9.1, 5.3, 7.8, 8.8 | 50, 55, 56, 6.6, 30 |
| During the drop | 420, 52, 25 | 12, 8.8, 13 | 2,015, 7.4, 8.6, 11, 9.6 | 24, 13, 6.3, 13, 7.2 | 5.2, 13, 20, 11, 16 |
| Median read before, ms | 1.25, 1.62, 1.00 | 0.83, 0.88, 0.90 | 36, 0.86, 1.01, 0.99, 1.00 | 1.42, 0.93, 0.76, 0.84, 0.81 | 0.35, 0.29, 0.36, 0.31, 0.31 |
| CPU for a request before, µs | 293, 322, 318 | 198, 207, 182 | 158, 186, 173, 186, 164 | 260, 216, 264, 218, 222 | |
| Runs unharmed, judged alone | 0 of 3 | 1 of 3 | 1 of 5 | 2 of 5 | 0 of 5 |

| `02cf48f9` over | By medians | Run by run | The goal |
|---|--:|--:|--:|
| PostgreSQL's build, under the same traffic | **0.43** | 0.66, 0.48, 0.36, 0.37, 0.35 | 0.33, unharmed |
| PostgreSQL's build, each at half of its peak | **0.47** | 1.81, 0.46, 0.50, 0.40, 0.43 | 0.5, unharmed |
| PostgreSQL's peak with the new index | **1.06** | 0.51, 1.01, 1.15, 1.03, 1.08 | 2 |
| `e213b35d`'s build | 0.72 | 3.10, 0.68, 0.78 | |
| Its peak with the new index | 0.97 | 0.44, 1.06, 0.97 | |
| `50bbf63`'s build | 0.16 | 0.66, 0.18, 0.17 | |
| Its peak with the new index | 2.05 | 1.02, 2.11, 1.83 | |

The medians of `02cf48f9` are of all five runs. With only the three that had the older commits beside them, the builds' ratios are 0.78 and 0.17.

## The verdict

**Both of our series are inconclusive,** since their controls count as harmed. The rules allow one repeat, for which there was no time.

- *At PostgreSQL's rate* the builds also come to only 15.9 s, of the 20 needed. Pooled, they kept their limit: p99 went from 4.0 to 4.9 ms for reads, and from 11 to 12 for writes. The busy turn raised both figures, and two quiet runs rose by 2.0 and 2.7 ms.
  The drops broke theirs, with 7.5 ms against 7.1 and 18.4 against 16.2. Two of four quiet drops took writes to 13.4 ms, from 9.1 and 7.8, so that is not the host's doing alone.
- *At half of our peak* the busy turn decides every pooled p99, at 1.7 to 2.0 s. Its traffic was that late before the build began, so we blame the host, but its wait is known only for the whole turn.
  The four quiet runs were not pooled apart. Judged alone, three were harmed, with a p99 up to 1 ms over its limit. Their builds added 1.4 to 2.6 ms to p99 of writes, where about 2 are allowed.
- PostgreSQL and the older commits had no controls. PostgreSQL's builds took its pooled p99 of writes from 15 to 54 ms.

Where the method falls short of [the rules](../bench/README.md#the-tallow-run):

- It had half of the rows, 20 s for *before* in place of 30, 10 s for *after* in place of 20, and peaks of 4 and 6 s. No drop was followed until its space was free.
- Each series had two controls and not five, and one of them was in the busy turn.
- **PostgreSQL's rate was too low.** Its search found 37,000 to 54,000, and yet every run reached 55,000 to 64,000 later, with one more index. So both systems got 34 to 44% of that later peak, which flatters the 0.43: at the two highest rates it was 0.48 and 0.37.
  For the same reason we claim nothing from the peaks before the build, whose ratio is 1.40.
- PostgreSQL was tried with 64 to 512 connections, and we with 512 to 2,048. It chose its highest twice, and we always.
- `50bbf63` ran by its own script and clients, with 512 connections, since today's cannot load it.
- Only the plain build ran, and only on shared cores. The maximum, p99.9, the worst second, and the build's bytes and messages were not kept.

## What each gain costs elsewhere

These runs time all changes together. Beside the last release, the quiet ones show a build with about a seventh less CPU, and at like rates a request with 5% less and a median read that is 0.03 to 0.11 ms longer.
The last two fit the timer slack, but none of the three passes the usual noise of 15%. p99 of writes *after*, the standing cost, is 11 to 13 ms for both. The rest is from each change's own entry.

| Gain | Its cost |
|---|---|
| More timer slack leaves cores to the build ([4784](4784-more-timer-slack.md)) | The median read: 0.94 ms against 0.82 in [4751](4751-half-load-trades-cpu-for-latency.md) |
| Workers copy and shuffle ([4780](4780-workers-copy-the-files.md), [4782](4782-workers-shuffle-through-files-and-feeds.md)): a wide key builds a third faster | Entries wait in files, and with TLS a stream has a second handshake. For a bigint no gain showed by itself. |
| Work leaves idle priority without being killed ([4781](4781-leave-idle-priority-by-changing-threads.md)) | The worker's collector and monitor run at ordinary priority. |
| Aligned writes and a smaller sample ([4790](4790-where-a-builds-cpu-goes.md)) | A shard with 2 to 32 MB of wide rows is only estimated. |
| Remembered predicates ([4791](4791-remember-a-predicates-verdicts.md)) | Up to 6% of a build whose predicate reads a column of many values |
| No wait for the slowest copy ([4783](4783-a-load-does-not-wait-for-its-slowest-copy.md)), and a race in the tail ([4830](4830-race-the-tail-of-a-phase.md)) | A shard has no replica to spare until that copy ends, and up to a fifth of the nodes' work may be repeated. |
| Fewer writes for a schema step ([4820](4820-the-fixed-cost-of-a-schema-change.md)) | 100 ms for each version, if the owner cannot reach a live node |
| Locks and the commit wait beside their rounds ([4701](4701-hold-no-lock-across-a-round.md), [4702](4702-mark-reads-by-key.md)): a hot row takes nearly twice the blocks | None was measured, and no gain shows in the peak on one machine. |
| Fewer rounds among hundreds of nodes ([4703](4703-ask-two-relays.md), [4704](4704-let-slow-rounds-mean-fewer.md), [4910](4910-a-read-waited-for-its-round.md)) | One more call for a relayed round, and 2% more reads at the shards. The ration alone raised the slice's median read from about 8 ms to 13, which 4910 won back. |
| Goodput in an overload ([4863](4863-refuse-only-once-callers-give-up.md), [4870](4870-what-an-overload-still-wasted.md)) | Statements are refused before their timeout, once others have given up. |
| Each statement's waits are recorded ([5065](5065-where-a-statements-time-goes.md)) | 0.1 to 0.3% of a request |

## A wrong guess, and the next step

The first series had the last release at 6.7 to 11.8 s, and we could not tell how much of that was the host. Probably a third to three fifths: the same commit now took 4.3 to 4.6.
So one busy turn outweighs all that the code has gained, and pooling lets it decide a series. The next series needs eight builds with a control for each, and a longer search for PostgreSQL's peak. In the product, look first at the drop's second.

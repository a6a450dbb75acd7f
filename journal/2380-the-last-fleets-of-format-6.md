# What a request costs on 400 machines, and a build beyond memory

Status: current.
Subject: Benchmarks and runs on separate machines.

## The questions

[2260](2260-the-first-fleet-of-format-6.md) left three that one machine cannot answer.

1. **How long does a build take near Tallow's density, beyond memory?** One machine has neither the disks nor the cores for that. Six machines of eight cores are the fewest with two pools, so that entries cross the network.
2. **Does a request cost the same on 400 small machines as on 64?** Processes on one machine share its kernel and send no real packets. This needs 64 and then 400 machines of two cores.
3. **Did the rate of 64 machines fall because of the time quorum, or because of busier hosts?** This needs both versions on the same 64 machines of eight cores.

Only the first was answered. Of the second, only the 64 machines were run, and the third was not run: we ran out of time.

## Beyond memory, at `937d6a73`

Each of six machines stored 80 million of the 160 million rows, 14 GB, with `--memory 4GB` and about 5 GB of page cache. That is 36% of Tallow's density ([raw results](../bench/results/6-vms-density.txt)).
The search for the peak ended by its own time limit at 82,000 requests a second, so 41,000 may be less than half of it.

| Run | Build, s | p99 of writes, before → during, ms | CPU seconds |
|---|--:|--:|--:|
| 1 | 18.8 | 33 → 38 | 68 |
| 2 | 22.0 | 32 → 58 | 72 |
| 3 | 29.6 | 52 → 58 | 89 |

Every answer and the audit were right. No run was unharmed: p99 was over the ceiling of 20 ms before each build, and the second build nearly doubled it.
Each build was slower than the last, and we did not trace that. The scan took only 4 to 5 s of each.

Scaling all but 1.2 s by 75 / 26.7 projects 51 to 81 s for 30 billion rows on 400 machines. That leaves out the slowest machine, which sets the time of a large fleet:
the same scaling of the 64 machines' 13.2 s gives 193 s.

## Sixty-four small machines

| Requests a second for each machine | Messages a request | CPU of the whole machine for each, µs |
|--:|--:|--:|
| 250 | 8.2 to 8.5 | 3,450 to 3,630 |
| 500 | 6.2 to 6.3 | 2,330 to 2,380 |

These are three runs each ([raw results](../bench/results/64-small-vms.txt)). The server is about a third of that CPU. In one run at 500, the slowest requests took 5.8 s, which we did not trace.

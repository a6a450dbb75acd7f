# Do the relays relieve the members on 250 machines?

Status: current.
Subject: Benchmarks and runs on separate machines.

## The question

[4902](4902-where-the-time-goes-on-250-machines.md) found the time quorum's members overloaded, and the relays unused. `054c7f43` changes how rounds are scheduled, on an estimate.
Does that bring the members' calls, the wait for a round and the build's time down? Neither one machine nor the slice loads the members so.
It needs the same 250 machines and 262,500 requests a second, for one run of the floor, a control and two builds.

## The answer

**Yes.** Every answer and the audit were right, and no request failed ([raw results](../bench/results/whole-250-vms-relays.txt)). Each commit ran once, on other VMs, so this is no alternating comparison.
The floor did about as well on both fleets. But on the first, one member lost four cores to its host during the builds, and here none did. The controls, which ran before that, differ too.

| Two builds each | `d0ed76f3` | `054c7f43` |
|---|--:|--:|
| The floor's median read, and p99 of writes, ms | 3.4, 176 | 3.2, 194 |
| Calls to the members, thousands a second | 83; 80 | 34; 30 |
| Calls to relays | hardly any | 83; 89 |
| A member's messages a second, thousands | 18 to 23 | 12 to 14 |
| The mean wait for a round during a build, ms | 46, in the first | 15; 14 |
| The control's median read, ms | 15 to 53 | 17 to 19 |
| Its p99 of writes | 582 to 2,441 | 228 to 700 |
| Median read during the builds | 54; 60 | 18; 17 |
| p99 of writes, before → during | 1,172 → 4,686; 901 → 5,472 | 237 → 317; 141 → 145 |
| **The build, s** | **23.2; 35.7** | **12.5; 11.0** |

| Seconds, from the start of each phase | Half of the machines | 90% | The last | The tail | The limit |
|---|--:|--:|--:|--:|--:|
| Scan | 0.38; 0.38 | 0.58; 0.57 | 2.8; 2.9 | 2.2; 2.3 | 0.05 |
| Load | 1.0; 0.9 | 1.5; 1.3 | 4.3; 4.2 | 2.7; 2.9 | 0.45 |
| The small steps | | | 5.3; 3.7 | | 0.64 |
| **The whole** | | | **12.5; 11.0** | 4.9; 5.3 | **1.1** |

Up to the 90%, a scan computed or read for 62% of its time and waited for a core for 37%. A load ran for 20%, and waited for others' entries for 26%, for the copies for 43% and for a core for 11%. Four cores of eight were idle throughout.
Of the last tenth, the host had slowed 18 and 10 machines in the scan, and 19 and 13 in the load. The other loads waited for other machines. No member was among the last, and the members' clients were as quick as the rest.

## What stands in the way now

1. **The tail, 5 s.** The very last scan of each build had been handed to a quick machine, but late: it began over a second after 90% had ended. The very last load stayed on a machine that had lost four cores or more. Handing both on at three times the median should save 3 to 4 s, which would meet the 10 s.
2. **The small steps, 4 to 5 s,** which have halved with the members' load, as we expected.
3. **A round still takes 14 ms,** half of the mean request, so the median read is five times the floor's and the median write 3.7 times. The marks are 2.5 and 2.
   The members get 30,000 to 36,000 calls a second, where the ration allows 20,000. Urgent and hedged rounds are outside it, and we have not counted them apart.

p99 of writes during the first build was just over 1.25 times the control's, and that of reads 1.35. The slice has not been run with this change. This run took 257 core-hours.

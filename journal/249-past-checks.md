# Keep the details of past checks here, and only a table in GUARANTEES.md

Status: current.

The record of past checks had grown to a quarter of [GUARANTEES.md](../docs/GUARANTEES.md), and described commits that are no longer the present code.
That page now has one table of them. This entry keeps the rest, with every figure.

## The check of `4c828be`

On `4c828be`, on 30 cores of one machine, with the disks in memory. Each was run once, and each reached a result.
**No run got a wrong answer or lost a write. One failed: two nodes panicked** ([journal 168](168-stop-serving-before-etcd-closes.md)).

| What | Runs | Faults | Index changes | Transactions | Failed |
|---|--:|--:|--:|--:|---|
| `AT_ONCE=12 test/torture/seeds.sh 17001 17052`: all variants, 3 to 50 nodes | 52 | 2,550 | 8,501 | 2,238,554 | 0 |
| Seeds that had failed, or had reached no result: 15061, 15064, 15075 and 16026 | 4 | 136 | 486 | 248,198 | 0 |
| 200 nodes, 800 shards, large commits: 16102, with `--skew --rolling` | 1 | 82 | 79 | 79,752 | 0 |
| The same: 17053, with `--fleet --rolling --hot-row` | 1 | 57 | 59 | 241,847 | **1**, `exit` |

The 52 seeds reached 6,945 edits of the shard map, 101 joins, 265 new members of etcd, 96 restarts in turn, 36,193 last-agent commits, 64 audits of a divided
value and 10 load-based leadership transfers. [torture-last-check.txt](../bench/results/torture-last-check.txt) has every run.

`016629a` fixes that panic, and changes nothing else. Its author then ran the same checker on it. Seeds 18001 to 18039 all passed, with 1,951 faults, 6,308 index changes
and 1,998,379 transactions, and so did the plan of 17053. On `4c828be`, one run on twelve VMs with real power cuts passed too ([journal 190](190-limits-up-to-96-machines.md)).
*No raw results were kept of any run in this paragraph.*

## Earlier checks

The first runs of the variants, and those on 200 nodes, are in journals [165](165-check-a-changing-fleet.md) and [166](166-torture-on-200-nodes.md).
These are from before there were variants, and are what `MIX=no` gives now. They ran on 2027-01-01.
*No raw results were kept of them, nor of the counts below the table.*

| Where | Commit | Runs | Faults | Index changes | Transactions | Violations |
|---|---|---|---|---|---|---|
| One machine: `test/torture/seeds.sh 13001 13050` | `cab726f` | 50 | 2,415 | 8,757 | 733,584 | 0 |
| One machine: `test/torture/seeds.sh 12001 12050` | `c435667` | 50 | 2,373 | 8,057 | 741,253 | 0 |
| One machine: `test/torture/seeds.sh 11001 11050` | `aff0d6f` | 50 | 2,365 | 6,610 | 734,502 | 0, and one false alarm |
| Five two-core VMs, with real power cuts | `aff0d6f` | 3 | 42 | 1,063 | 141,121 | 0 |

`cab726f` adds one fix to `c435667` ([journal 113](113-fail-flushes-on-a-full-disk.md)). That differs from `aff0d6f` by one change to the database ([journal 120](120-key-summaries-for-write-intents.md)), and by the correction to the checker below.
On `c435667` the seeds reached these rare races: 1,124 stale leases, 2,852 waivers (since removed), 2,007 recovered commits, 1,458 queries about
unseen commits, 2,761 fetched SST sets and 337 snapshots. They made 7,875 files from large commits, though one run made none.
Seed 11029 was reported under `lease`, wrongly: its node had a lease, and gave it back in a clean stop. The check was
corrected, and the same history then passed ([journal 116](116-check-large-commits.md)).
[Journal 118](118-second-run-on-separate-machines.md) has the rounds on the VMs. Earlier ones passed too ([journal 76](076-checker-with-real-power-cuts.md)).

Less than an hour before, another seed had found a real bug: seed 9103 left a shard without a leader
([journal 117](117-failed-replica-stays-in-raft.md)).
So fifty clean runs bound how often things go wrong, and do not show that they never do.

## Failover and overload

These runs used `bench/stress`, with three nodes of 512MB. Other work shared the disk, except in the run of writes on eight cores.
Journal 116 has every trial of the failovers. Each overload is one run, at three times the peak.
*No raw results were kept for either table.*

| | Commit | Result | Target |
|---|---|---|---|
| One node killed or paused at 40,000 requests a second, 20 trials, eight cores | `aff0d6f` | Writes stopped for 1.37 to 1.93 s in nineteen, and **3.21 s** in one. One error, a 40001. | 3 s: missed once |

| Overload | Commit | Cores | Connections | Peak a second | Answered a second | p99, ms | Refused, all with 53000 | Most resident, MB | Then at half of the peak: p99, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| mixed | `aff0d6f` | 8 | 4,500 | 74,815 | 72,027 | 118 | 0 | 358 | 15 |
| writes | `c435667` | 8 | 4,500 | 33,993 | 31,706 | 246 | 0 | 379 | 5 |
| mixed | `c435667` | 2 | 6,000 | 16,801 | 17,204 | 700 | 856 | 342 | 5 |
| writes | `c435667` | 2 | 6,000 | 6,277 | **4,808** | 2,884 | 18,335 | 356 | 21 |

No overload cost a lease or a leader, or gave any other error. Most of the surplus waited in the client, whose
connections each send one request at a time. Only on two cores was the admission queue in the nodes long enough for them to refuse.
On `aff0d6f`, writes on eight cores fell to 9,600 and 7,900 a second, from peaks of 23,600 and 26,500. That is what `c435667` fixed.

# In twenty failovers, writes stopped for at most 2.01 s

Status: current; [116](116-check-large-commits.md) repeats the measurement.

The target: when one node is killed or paused at half of peak load, writes stop for at most 3 s, and requests that do not
need that node see no error.

`bench/stress failover` measures it; [BENCHMARK.md](../bench/README.md) says how. We take the longest gap of any one row,
not of the cluster. Two thirds of the shards never stop, so the cluster's own gap would be near zero and would say nothing.

Three nodes, 12 shards, four cores, on a machine that others kept at a load near 100. The peak was 20,600 requests a second, 80% of
them reads. This is the only run of twenty that we made, with admission control in place. Errors are those of every client of the
two other nodes, whether or not its request needed the victim. The Victim column gives the failed node's roles; "both" means
timekeeper and etcd's leader.

| Trial | Fault | Victim | Answered/s before | Longest gap, s | Errors on other nodes | On its return: gap, s | Errors |
|---|---|---|---|---|---|---|---|
| 1 | kill | both | 10322 | 1.97 | none | 0.10 | none |
| 2 | pause | timekeeper | 10431 | 1.68 | none | 0.16 | none |
| 3 | kill | neither | 10326 | 1.45 | none | 0.18 | none |
| 4 | pause | etcd's leader | 10285 | 1.91 | none | 0.32 | none |
| 5 | kill | etcd's leader | 10351 | 2.01 | none | 0.46 | none |
| 6 | pause | both | 10307 | 1.58 | none | 0.18 | none |
| 7 | kill | timekeeper | 9770 | 1.72 | none | 0.66 | none |
| 8 | pause | neither | 10450 | 1.68 | none | 0.35 | none |
| 9 | kill | both | 10397 | 1.80 | none | 0.33 | none |
| 10 | pause | both | 10341 | 1.83 | none | 0.29 | none |
| 11 | kill | neither | 10360 | 1.57 | none | 0.31 | none |
| 12 | pause | neither | 10324 | 1.83 | none | 0.31 | none |
| 13 | kill | both | 10339 | 1.73 | none | 0.46 | none |
| 14 | pause | both | 10393 | 1.44 | none | 0.34 | none |
| 15 | kill | neither | 10515 | 1.87 | none | 0.35 | none |
| 16 | pause | etcd's leader | 10364 | 1.83 | none | 0.40 | none |
| 17 | kill | both | 10240 | 1.89 | none | 0.25 | none |
| 18 | pause | timekeeper | 10323 | 1.70 | none | 0.29 | none |
| 19 | kill | etcd's leader | 10284 | 1.59 | none | 0.20 | none |
| 20 | pause | neither | 10336 | 1.84 | none | 0.26 | none |

The longest gap was 2.01 s, and there was no error. Four earlier trials, on two cores and before admission control, gave 1.89,
1.93, 1.97 and 1.94 s, also without an error. So there was nothing to fix.

The gaps fit Raft's election timeout of 1 to 2 s, of which the slowest of four shards counts, and the probe's own 50 ms. The victim's roles
make no difference that we can see: a node keeps the cluster's time for 6 s and its lease for 10 s, and both roles have moved by then.

A split vote would add an election. We saw no gap long enough to show one, but twenty trials do not rule it out.

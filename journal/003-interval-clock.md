# Take timestamps from a TrueTime-style interval clock

Status: superseded in part: since [1710](1710-a-fixed-quorum-of-registers.md), a quorum confirms the time, and clocks decide only how long things take.

## The problem

Every statement needs a timestamp that respects real time across nodes. A central timestamp oracle costs a call per
statement: 750,000 a second at our target load, where one core does about 2,500 between machines (an earlier
experiment's figure). We had not built the oracle then (entry 70 does). A TrueTime-style clock gives each node an
uncertainty interval that contains the cluster's time, which one elected node, the timekeeper, defines. It costs no
call, but each commit waits out the interval's width (commit wait), and a failover of the timekeeper must not let time
run backwards.

## Which clock

Measured on the build machine, a call at a time:

| | ns | |
|---|---|---|
| Go's monotonic clock | 30 | NTP steers it: by their manuals, up to 500 ppm under ntpd and 8% under chrony |
| `CLOCK_MONOTONIC_RAW` by system call | 203 | |
| `CLOCK_MONOTONIC_RAW` through cgo and the vDSO | 67 | chosen: the parser needs cgo anyway |

A bound of 200 ppm does not hold for a clock that is steered.

## The interval's width, and commit wait

A node takes a clock sample from the timekeeper four times a second, twice in a row (in a large cluster less often,
and once: [137](137-fewer-calls-to-etcd.md)), and intersects the result with what it knew. Measured on five
nodes on loopback, the interval was 166-234 µs wide just after a sample. Drift adds up to 100 µs before the next.

`time.Sleep(200µs)` took 1.12 ms in an idle process, as Go's poller counts in milliseconds. Waiting on a timerfd
through that same poller took 0.24 ms, and holds no thread. Spinning was not tried: it would take the core from the
replication that the wait overlaps.

## Failover

A new timekeeper continues from an interval that is still valid, so no node stalls: a clock sample is valid for 6 s,
and a new timekeeper's term begins after about 2 s (see entry 05).

We added one step to the design. A new timekeeper that has no valid interval of its own first **asks all nodes** for
theirs. If any has one, the timekeeper continues from it. If all say that they have none, and promise to refuse late
answers from the old timekeeper, then no old sample can be in use, and there is no need to wait for samples to expire.
Measured: five nodes killed together were ready in 2.0-2.6 s, most of it spent waiting for the old timekeeper's term
to end. Always waiting for the samples to expire would add 6 s.

The price: a cold start begins above the timestamp limit (the persisted upper bound on all timestamps), up to 9 s
ahead of the last time used, without having waited that long. Cluster time then stays ahead of the wall clock, and
quick restarts add up. No safety rule depends on the two agreeing.

## How we know

`rules_test.go` runs the shipped rules through 500 random histories of 3,000 steps, with clocks at the drift bound,
late answers, restarts and a wild wall clock. It also removes five rules in turn, and each removal yields a violation.
`model_test.go` tries every order of events in three short histories: 1.6 million states, and a counter-example for each of five guards. In both, the election is a model. The tests in `clock_test.go` use the real one.

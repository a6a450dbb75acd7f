# Time: an interval, and how it changes hands

## The problem

Every statement needs a timestamp that respects real time across nodes. An oracle costs a call per statement: 750,000
a second for the model user, where one core does about 2,500 between machines (an earlier probe's figure). We had not
built the oracle then (entry 70 does). An interval clock costs no call, but each commit waits out the
interval's width, and a failover must not let time run backwards.

## Which clock

Measured on the build machine, a call at a time:

| | ns | |
|---|---|---|
| Go's monotonic clock | 30 | NTP steers it: by their manuals, up to 500 ppm under ntpd and 8% under chrony |
| `CLOCK_MONOTONIC_RAW` by system call | 203 | |
| `CLOCK_MONOTONIC_RAW` through cgo and the vDSO | 67 | chosen: the parser needs cgo anyway |

A bound of 200 ppm does not hold for a clock that is steered.

## Width, and waiting it out

A node probes four times a second, twice in a row (in a large cluster less often, and once: [137](137-what-every-node-asks-of-one.md)), and intersects the result with what it
knew. Measured on five nodes on loopback: 166-234 µs just after a probe. Drift adds up to 100 µs before the next.

`time.Sleep(200µs)` took 1.12 ms in an idle process, as Go's poller counts in milliseconds. Waiting on a timerfd
through that same poller took 0.24 ms, and holds no thread. Spinning was not tried: it would take the core from the
replication that the wait overlaps.

## Failover

A successor goes on from an interval that is still valid, so nobody stalls: a probe's answer lasts 6 s, and a new
timekeeper is in office after about 2 (see entry 05).

We added one step to the design. A new timekeeper without time of its own first **surveys** the nodes. If any has the
time, it goes on from that. If all say they have none, and promise to refuse late answers, nothing is left to wait out.
Measured: five nodes killed together were ready in 2.0-2.6 s, most of it the old term. The plain rule would add 6 s.

The price: a cold start begins above the ceiling, up to 9 s ahead of the last time used, without having waited that
long. Cluster time then stays ahead of the wall clock, and quick restarts add up. Nothing's safety depends on it.

## How we know

`rules_test.go` runs the shipped rules through 500 random histories of 3,000 steps, with clocks at the drift bound,
late answers, restarts and a wild wall clock. It also removes five rules in turn, and each removal yields a violation.
`model_test.go` tries every order of events in three short histories: 1.6 million states, and a counter-example for each of five guards. In both, the election is a model. The tests in `clock_test.go` use the real one.

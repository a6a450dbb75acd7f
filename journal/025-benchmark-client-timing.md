# Time the benchmark client with a timerfd, on two threads

Status: current.

## The problem

"Unharmed" allows p99 to rise by 2 ms. Requests are timed from when they were due. So any
lateness of the client is charged to the server, and must be far below 2 ms.

## What we measured

All on a shared 32-core VM with busy neighbours, against PostgreSQL 15 on loopback, at 20,000
requests a second. One or two runs each.

**Go's timers are too coarse.** In an idle process `time.Sleep(100 µs)` overslept by 989 µs at
the median. `select(2)` overslept by 82 µs. So the first client slept in `select`.

**That was a wrong guess.** It looked fine with 8 or more threads. With two, the p99 of reads
was the client's own. Our explanation is that a goroutine in a system call keeps its scheduler
slot for a while, and the network is polled late. A timerfd, read through Go's poller, has no
such effect.

| How it sleeps (two threads) | p50 ms | p99 ms | CPU seconds |
|---|---|---|---|
| `select(2)` | 0.54, 0.71 | 8.5, 15 | 7.7, 7.9 |
| timerfd | 0.20, 0.24 | 0.42, 1.2 | 10.0, 10.0 |
| timerfd, with requests due in bursts every 500 µs | 0.31, 0.30 | 1.1, 2.0 | 7.8, 8.0 |

We took the plain timerfd. Bursts save a fifth of the CPU but change the load.

**Idle threads cost more than the work.** With one, two and eight threads a run took 7.3, 12.1
and 18.3 CPU seconds. One thread added to the median (0.39 ms against 0.25). A client process
now uses two (one on two cores: [153](153-rehearsals-on-small-vms.md)), and more traffic takes more processes.

The client costs about 85 µs a request at that rate and 37 µs flat out, some 60% of it in the
kernel. pgbench, sending only reads by key and checking nothing, took 42 µs at that rate.

## Left open

- A change that takes under a second is judged over a whole second, which dilutes it. With less,
  a drop of 10 ms would have too few requests for a p99.
- The peak is that of a fixed number of connections. Nothing searches for the best number.
  On many machines a ramp of set rates replaces it: [151](151-benchmark-in-steps.md).

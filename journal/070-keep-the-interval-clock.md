# Keep the interval clock: a timestamp oracle measured slower

Status: current.

Entry 03 chose the interval by arithmetic. Here we built the oracle too. **The interval stays.** The oracle is commit
`c6effed`, and the next commit removes it.

## The oracle that we built

The elected timekeeper hands out timestamps. A gateway has one call to it in flight, and all who wait meanwhile share
the next. Reads and commits take their timestamps from it, and there is no commit wait. A shard's new leader waits out
the old lease instead. Leases still use the interval.

We gave it what help we could. An autocommit write takes one timestamp, not one to start and one to commit. The
oracle's own node makes no call. It passes the tests of transactions and replication. It was not tortured, and several
calls in flight for each gateway were not tried.

## Measured

Entry 72 describes the machines: six two-core VMs, with a bare round trip of about 2 ms. Both binaries come from
`2d2a5ce`, and ran in turn. Every run is here, and every answer was right. Latencies are p50 / p99 in ms, before the
build. CPU is the servers', for each request. Messages are for each request too, and do not count replies.

At 8,000 requests a second. The peak is with the buyer index in use:

| | reads | writes | CPU, µs | messages | peak, requests/s | its CPU, µs | its messages |
|---|---|---|---|---|---|---|---|
| interval | 4.8 / 35 | 11.5 / 51 | 453 | 2.47 | 23,032 | 212 | 2.67 |
| | 5.0 / 29 | 11.7 / 43 | 445 | 2.40 | 22,083 | 221 | 2.65 |
| | 6.3 / 37 | 14.7 / 56 | 437 | 2.38 | 22,651 | 205 | 2.66 |
| oracle | 12.5 / 45 | 19.2 / 68 | 450 | 2.56 | 16,734 | 269 | 2.77 |
| | 10.4 / 37 | 15.7 / 56 | 430 | 2.60 | 17,408 | 248 | 2.75 |
| | 10.8 / 39 | 17.0 / 60 | 437 | 2.59 | 18,375 | 235 | 2.75 |

At 2,000 a second, where a commit wait should show most. The peak is without the buyer index:

| | reads | writes | CPU, µs | messages | peak, requests/s | its CPU, µs | its messages |
|---|---|---|---|---|---|---|---|
| interval | 2.5 / 13 | 6.1 / 20 | 1,046 | 2.74 | 27,381 | 174 | 2.02 |
| | 2.2 / 11 | 5.1 / 18 | 1,057 | 2.76 | 25,585 | 188 | 2.04 |
| | 2.6 / 18 | 6.3 / 29 | 1,050 | 2.75 | 22,254 | 209 | 2.02 |
| oracle | 3.7 / 13 | 6.6 / 21 | 1,125 | 3.58 | 21,438 | 211 | 2.09 |
| | 4.2 / 18 | 7.7 / 27 | 1,157 | 3.57 | 17,823 | 236 | 2.11 |
| | 4.0 / 20 | 7.2 / 29 | 1,123 | 3.57 | 21,031 | 209 | 2.09 |

| The oracle's node | calls answered a second | its cores | the other nodes' cores |
|---|---|---|---|
| at 2,000 | 1,630-1,670 | 0.36, 0.45, 0.39 | 0.30-0.42 |
| at 8,000 | 1,070-1,360 | 0.65, 0.65, 0.61 | 0.50-0.63 |

## What we learnt

- **The oracle costs a round trip, not CPU.** We expected its node to be the bottleneck. It was not: batching held a
  gateway to 185-340 calls a second. But a statement waits for the call in flight and then for its own, and the median
  read took twice as long at 8,000 a second.
- The peak was a fifth lower. It is measured with a fixed 576 connections, so some of that is the longer wait, and more
  connections might win a part back.
- **Removing the commit wait gained nothing that we could see.** The interval was mostly 1.1-2.8 ms wide, and a Raft
  round takes longer. Writes were slower with the oracle at both rates.
- The oracle's load grows with the number of gateways, not of requests. Four hundred would make some 100,000 calls a
  second. That is arithmetic, not a measurement.

The oracle has one real merit: a read on a frozen machine cannot take a stale time.

# On six small VMs builds gave right answers, but harmed the traffic

Status: current; [118](118-second-run-on-separate-machines.md) repeats the measurement.

## The set-up

Six two-core VMs, each with one node (`--memory 4GB`) and one client process that speaks to it. Twelve shards, 3 million
orders, 576 connections in all. Every run starts from a copy of the same loaded directories. It has 4 s of warm-up, 10 s
before the build, and a peak of 8 or 10 s at the end.

The VMs' traffic goes through tunnels that use their own cores, so it is slower than on a real network. Their
processors can differ by a factor of two, and the host at times took half of one's time. Compare only runs side by side.

| Measured | |
|---|---|
| A bare round trip of 128 bytes, idle, on six links, twice | p50 1.6-3.2 ms, p99 3.2-11.2 ms |
| So the latency limit for p99, at five times a middling one | 35 ms |
| CPU load seen from outside the VMs, the median over half a minute, seven samples | 39-86%, mostly 64-70% |
| Loading | 299,000 and 351,000 rows a second |

## CREATE INDEX under traffic: right, but not unharmed

No request failed in any run, and every audit passed. These are p99 of reads / writes in ms:

| Code | Offered | Build, s | Before | During | Result |
|---|---|---|---|---|---|
| `2d2a5ce` | 9,666, half of peak; 384 connections | 14.8 | 40 / 57 | 272 / 387 | harmed |
| | 8,000 | 16.8 | 35 / 51 | 62 / 189 | harmed |
| | 8,000 | 16.0 | 29 / 43 | 79 / 317 | harmed |
| | 8,000 | 16.2 | 37 / 56 | 72 / 289 | harmed |
| `f3e8659`, with better pacing | 8,000 | 14.9 | 46 / 68 | 43 / 68 | the build did no harm, but every phase is over the latency limit |
| | 4,000 | 7.9 | 25 / 39 | 210 / 1,155 | harmed |

The last run had one stall of 1.4 s, in the middle of the build. There was no election, and fsyncs were as quick as
before. The host was taking about a third of one VM's time in that stretch. We do not know the cause.

## Half of peak is nearly full

A request cost 1,050 µs of CPU at 2,000 a second, 445 at 8,000 and 210 at the peak. Only a busy node batches. At 8,000
a second, a third of the peak, the VMs were already 62-82% busy with servers, clients and tunnels. The servers made
about 2.8 writes to sockets for each request.

So fewer packets are the next gain. Two ways, neither tried: a pair of nodes has two connections, and one would let
calls share writes with replies. And each prepare is followed by a message with its outcome.
([154](154-udp-on-quiet-connections.md) later looked into both.)

## A data loss

We started a later binary on directories from before the identity file had a checksum. Each node took its identity for
damaged, set everything aside, and started empty. Together they founded a new cluster, found each other intact, and
**deleted the old files**. The rule was safe for one node and fatal for all. Now a node sets nothing aside for a bad
identity until another node shows a sound one, and `TestNodesThatAllLoseTheirIdentityDropNothing` holds that. Our first
fix waited for another node to be running. That hung, because after a crash the others wait for this one.

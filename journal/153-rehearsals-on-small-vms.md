# Rehearsals on small VMs show no knee in latency, and a costly client

Status: current.

All figures are measured, from one run each unless it says otherwise. The raw reports are in
[bench/results](../bench/results/).

## Six two-core VMs

4.5 million rows, 12 shards, five clients. A bare round trip had a p50 of 2.1 ms and a p99 of 8.2, so the latency
limit for p99 was 41 ms.

| Offered a second | p99 of reads, of writes, ms | Busy cores, median machine | Server | Client |
|---|---|---|---|---|
| 6,000 | 23, 31 | 1.30 | 0.51 | 0.20 |
| 8,400 | 32, 52 | 1.34 | 0.56 | 0.22 |
| 11,760 | 43, 66 | 1.41 | 0.57 | 0.25 |
| 17,171 | 71, 99 | 1.53 | 0.66 | 0.31 |
| 23,050 | 144, 170 | 1.55 | 0.72 | 0.33 |

**The curve of latency against rate has no knee.** Four times the rate costs a fifth more CPU. Latency grows about as
the rate does. Flat out, later and with the buyer index, they answered 24,275 a second. So half of any peak worth the
name is already above the latency limit.

**A VM is full before it looks so.** At about 7,000 a second, during a build, the host counted 96-99% of each
VM's two cores. From inside, such phases showed about 1.4 busy and 0.15 stolen. We guess that the rest is the cost of
waking and halting a virtual core. We did not prove it.

A build under a 40 s pause of one machine and a power loss of another took 19.5 s, at 4,000 requests a second.
None failed among the clients that lived; p99 was 1.1 s. The machine that lost power had a client. It was left out, and the
audit covered the other four shares and said so.

## 200 nodes and 198 clients on one machine

They shared 18 cores, so the speeds say nothing. Every step worked, and every answer was right. A client that was
killed was left out. One that was paused for 15 s between two calls stayed in. The audit of 3 million rows took 3 s.

In the 2 s after the failed unique build, the nodes counted 1,128 failed renewals of their leases. No request failed.
We did not find the cause; etcd's members were short of CPU like everything else.

## The client's cost

It took 0.22 cores for 1,700 requests a second: 40% of what the server took. Flat out it took 54 µs a request
instead of 130. So most of it is waking up.

On the VMs, a pool of 32 connections instead of 128 changed nothing. One thread instead of two gave 0.21 cores
against about 0.22. On one loaded machine, at 1,600 requests a second, two runs each:

| | Cores | Sleeps in 4 s | p50 of reads, ms |
|---|---|---|---|
| Two threads | 0.24, 0.25 | 38,000, 40,000 | 0.30, 0.28 |
| Two, with the node's timer slack ([91](091-wake-fewer-threads.md)) | 0.20, 0.23 | 31,000, 31,000 | 0.24, 0.26 |
| One thread | 0.21, 0.21 | 26,000, 24,000 | 0.27, 0.26 |
| One, with slack: **kept** on two cores | 0.16, 0.17 | 20,000, 22,000 | 0.23, 0.25 |

The timer that requests fall due by has no slack. The last row has not been measured on the VMs.

## What went wrong

- We restarted every client during a step, by mistake. The step reported zeros, and that every answer was right.
  A step that has lost all its clients now fails.
- No duplicate can be planted while the unique variant's index is there. The step now says so.

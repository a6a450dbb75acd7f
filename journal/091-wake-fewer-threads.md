# Wake fewer threads: write from the sender, and use fewer processors with timer slack

Status: removed, but for the timer slack and the number of processors; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

At half of peak a request cost about 300 µs of CPU, against 175 at peak. So the traffic alone filled
six of eight cores, and left little for a build. Half of the profile was the kernel, and most of that was
threads going to sleep and being woken. On these virtual machines each round costs some 20 µs.

A remote read was handed on four times: to a writer, from the peer's reader to a worker, to another
writer, and from our reader to the caller. Go wakes an idle thread for each hand-off. We guessed
that those were the cost. **That guess was mostly wrong.**

## How we measured

All figures are ours: three nodes on 8 cores, 8 million rows, the Tallow mix. Other work loaded the
host, and the same binary cost 214 to 261 µs from one two-second stretch to the next. So a throwaway
build switched settings while it ran, and took them in turn on one cluster. Compare only within a table.

| At 22,000 requests a second | µs a request, four turns | Peak, thousands a second |
|---|---|---|
| As it was | 261-268 | 48, 49, 51 |
| Senders write, readers serve | 250-264 | |
| Timer slack, and 4 processors a node | 231-239 | |
| Both | 215-237 | 46, 52, 55 |
| Both, one-way messages by the writer: **kept** | 219-232 | 47, 50, 55 |
| Both, with 3 processors | 203-216 | 34-44, against 48-53 with 4, in another run |
| Both, each node tied to 3 cores | 214-223 | 54, 55, 55 |

That is 15% less at half of peak, and no change at peak that we can show. p99 of reads was 2-3 ms in most
turns of most rows, and 2.5-11 with 3 processors. The aim was a cost near the peak's, 130 µs here. We missed it.

## Fewer hand-offs

Whoever has a call or a reply to send now writes it, if the socket takes it at once. A brief call is
served by the goroutine that read it, which hands the reading to another goroutine if the call has to wait. Small reads
and writes use raw system calls, which bypass the Go runtime's bookkeeping (`socket`).

This is worth 3% on the mix. It is worth more to a lone client, whose read by key went from 417-535 µs of CPU
to 351-392. One trace of wake-ups, on a busy host, said why it is not more. A fifth came from writes to
sockets, which wake the peer. Another fifth came from Go's poller: when it finds several sockets ready, it
wakes a thread for each, if there are processors to spare. The hand-offs that remained were a few in a hundred.

Raft's messages were at first written by their senders too. A hot row's update then cost 285-312 µs, against
227-271 in most turns by the writer. Those senders hold locks, and the writer merges what they send.

## Fewer processors, and longer sleeps

Each node of `dev` took all eight cores for its own, so there was always a processor to spare. With two a
node the cost fell by only 10-15%: the runtime's monitor became 11% of the profile. It looks every 20 µs for as
long as a system call holds a processor that is wanted, and the log's fsync nearly always does. An idle thread
also sleeps for 3 µs before it takes a goroutine from a busy one.

Linux lets a process say that its sleeps may end late. With 500 µs of such slack the monitor looks seldom,
and while the idle thread sleeps, Go wakes no other.

| At 16,000 a second, three turns | µs, 50 µs of slack | µs, 500 µs of slack | p99 of reads with it, ms |
|---|---|---|---|
| 8 processors | 337-356 | 328-331 | 2-3 |
| 4 | | 290-294 | 9-60; 2-3 in later, quieter runs |
| 3 | 325-359 | 270-301 | 3-12 |
| 2 | | 226-230 | 6-11 |

Processors alone do little, and slack alone little. Together they make goroutines queue for a running thread
instead of waking another. `dev` gives each node its share of the cores and one more. A node on a machine of
its own keeps them all. The slack must be inherited by the runtime's first threads, so `start` sets it and
executes itself again. A lone client's reads and writes were no slower for it. Nor was a build under traffic,
in one pair of runs: 7.4 s with 4 processors, and 7.1 s with 8.

## What lost

- **Waking a caller through the poller**, with an eventfd, so that Go wakes no thread for it: 416-427 µs against 384-398.
- **Tying nodes to cores.** It gained 4%, within the noise, and a busy node could not use an idle one's cores.
- **Following the load with GOMAXPROCS.** Not built. Each change stops the world, and a starved node uses
  little CPU just when it needs its threads.
- **One connection for each pair of nodes.** Not built. It saves writes only where frames already meet, at peak.
- **Skipping the read that finds nothing.** Not built. Go forgets a socket's readiness between reads, so it would lose wake-ups.

## What is left

A request made 3.9 writes to sockets and 0.4 fsyncs when we counted, and each wakes a thread somewhere.
By our estimate two fifths of those writes belong to the fifth of requests that commit.

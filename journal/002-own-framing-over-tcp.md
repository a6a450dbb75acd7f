# Use our own framing over TCP between nodes

Status: current, but the UDP datagrams that it mentions are removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

A read by key is one call between nodes, and a write is one call and a Raft round. Earlier experiments (not ours) put one
128-byte call between two small machines at 160-600 µs of CPU. The aim is about 100 µs for a whole statement. So the
cost of a call decides the throughput.

## Options, measured

An echo of 128 bytes between two processes on loopback, each with `GOMAXPROCS=2`, 2 s a run, three runs. CPU is both
processes together, per call. The machine was shared, with a load of about 4 on 32 cores. gRPC and drpc were given a
codec that only copies bytes. Their stream variants carry many calls on one stream, with a hand-made table of calls,
and do no cancellation.

| | 1 caller, µs | 64 callers, µs | 64 callers, calls/s |
|---|---|---|---|
| gRPC, unary | 465-484 | 64-72 | 41,000-45,000 |
| gRPC, one stream | 280-324 | 23-24 | 135,000-142,000 |
| drpc, one stream | 200-230 | 34-38 | 70,000-79,000 |
| ours | 202-221 | 18-19 | 156,000-170,000 |

We wrote ours first and measured afterwards. The benchmark was a throwaway and is not in the repository;
`BenchmarkCall` times ours alone (11 allocations a call).

## Why this one

The advantage over a gRPC stream is a fifth under load and a third when idle: real, but smaller than we expected.
The stronger reason is that on a stream we would still have to write the table of calls, cancellation, bounded
queues and the detection of silent peers, which is most of the package. And we need one thing that no library gave:
to know whether a failed request can have reached its handler (`ErrNotSent` or `ErrLost`). It decides between a
retry and 40003.

With one caller everything costs ten times more than with 64. We take that to be the waking of threads. drpc writes
from the caller's goroutine and was no cheaper there, so we kept the one writer per connection, which batches.
Calls and replies were later written by their senders after all: see [91](091-wake-fewer-threads.md).

Small batches on quiet connections later went by UDP, until that was removed: see
[154](154-udp-on-quiet-connections.md).

## Details that matter

- **No timeouts on calls.** A lock wait may rightly take minutes, and a paused peer must be noticed in about a
  second. So a node pings each connection, and puts no time limit on a call. A node counts a peer's silence in its
  own ticks, so a pause of the node itself counts as only one tick.
- **A ping can be stuck behind a large frame.** So a receiver also sends answers to pings that it has not yet read,
  while bytes keep arriving.
- **One port.** A connection's first two bytes tell SQL, HTTP, gRPC and ours apart. The other choice was ports derived
  by offset, which collide when `dev` puts nodes on consecutive ports.

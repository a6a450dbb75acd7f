# Keep our own framing: gRPC streams cost 7-11% more CPU

Status: current.

Entry 02 compared echoes on loopback. Here the whole database ran on each, between machines. **Ours stays, by a small
margin.** The gRPC side is commit `3531754`, and the next commit removes it.

## The gRPC side

The transport's API is the same. Each connection that carries calls has one bidirectional stream. We tuned it: a codec
that only copies bytes, pooled buffers, fixed 32 MB windows (so no pings to measure the path), and a whole batch of
frames in each message. Bulk streams stayed on plain TCP. It passes the tests of the transport, transactions and
replication.

## Measured

Six two-core VMs (entry 72), both binaries from `2d2a5ce`, in turn. The columns, and the runs of ours, are those of
entry 70. Every run is here, and every answer was right.

At 8,000 requests a second:

| | reads | writes | CPU, µs | messages | peak, requests/s | its CPU, µs | its messages |
|---|---|---|---|---|---|---|---|
| ours | 4.8 / 35 | 11.5 / 51 | 453 | 2.47 | 23,032 | 212 | 2.67 |
| | 5.0 / 29 | 11.7 / 43 | 445 | 2.40 | 22,083 | 221 | 2.65 |
| | 6.3 / 37 | 14.7 / 56 | 437 | 2.38 | 22,651 | 205 | 2.66 |
| gRPC | 6.3 / 82 | 14.8 / 119 | 474 | 2.40 | 21,998 | 225 | 2.65 |
| | 5.4 / 36 | 12.7 / 51 | 476 | 2.42 | 23,779 | 213 | 2.68 |
| | 6.7 / 43 | 15.4 / 66 | 479 | 2.38 | 20,986 | 235 | 2.67 |

At 2,000:

| | reads | writes | CPU, µs | messages | peak, requests/s | its CPU, µs | its messages |
|---|---|---|---|---|---|---|---|
| ours | 2.5 / 13 | 6.1 / 20 | 1,046 | 2.74 | 27,381 | 174 | 2.02 |
| | 2.2 / 11 | 5.1 / 18 | 1,057 | 2.76 | 25,585 | 188 | 2.04 |
| | 2.6 / 18 | 6.3 / 29 | 1,050 | 2.75 | 22,254 | 209 | 2.02 |
| gRPC | 2.6 / 13 | 6.2 / 20 | 1,183 | 2.74 | 23,668 | 209 | 2.01 |
| | 2.5 / 16 | 6.0 / 26 | 1,165 | 2.72 | 25,502 | 184 | 2.02 |
| | 4.3 / 27 | 10.6 / 41 | 1,162 | 2.73 | 21,444 | 226 | 2.04 |

In gRPC's worst run of each table, the host took 30% or more of some VM's time. Those tails are probably not gRPC's.

## Why ours

- gRPC took **7% more CPU at 8,000 a second, and 11% more at 2,000**. No run of one overlaps a run of the other.
- **The peaks and the latencies cannot be told apart.** gRPC's mean peak is 1% and 6% lower, inside the spread, and
  the best peak of the first table is its own. We had expected the fifth that entry 02 found. Both made about as many
  writes to sockets, and we take those to be the real cost.
- It replaced none of our code. The table of calls, cancellation, bounded queues and the detection of silence are
  needed on a stream too, so it added 115 lines.

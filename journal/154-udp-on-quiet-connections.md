# Send small batches by UDP on quiet connections

Status: removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

On the VMs of [72](072-first-run-on-separate-machines.md) a packet costs more CPU than the read that it carries. So we counted
packets and not messages. Once the buyer index is in use, with every shard on another machine (worked out, not measured):

| Request | Share | Calls | Outcomes, one-way | Log entries |
|---|---|---|---|---|
| Read by key | 70% | 1 | | |
| A seller's or a buyer's orders | 10% | 1, and 1 for each row | | |
| INSERT | 9% | 3-4 | 3-4 | 3-4 |
| Change of status | 7% | 1 | | 1 |
| The other writes | 4% | 4-5 | 2-4 | 2-4 |
| **The mix** | | **2.4** | **0.4** | **0.5** |

Measured with 48 nodes on one machine, at 3,000 statements a second: 2.2 calls, 0.38 outcomes and 2.1 Raft frames for each. That was
7.1 writes to sockets, but **14.1 packets**, of which about 2.2 are the client's. The rest were bare acknowledgements. With 400
peers a connection is used a few times a second, and TCP waits only 40 ms for data that an acknowledgement can travel with.

## Options

A throwaway program made calls of 128 bytes at random moments, on loopback. Packets for each call:

| Calls a second between two nodes | 5 | 10 | 17 | 26, the target |
|---|---|---|---|---|
| A connection each way, as it was | 3.00 | 2.96 | 2.91 | 2.82 |
| One connection for both | 3.39 | 3.27 | 3.09 | 2.93 |
| That, and `TCP_QUICKACK` off before each write | 3.31 | 3.14 | 2.97 | 2.82 |
| **UDP** | 2.00 | 2.00 | 2.00 | 2.00 |

We had designed the single connection, and expected 2.4. It is worse than two. As we read Linux, a delayed
acknowledgement that expires makes it answer the next packet at once. The program's own CPU was 86-113 µs a call with TCP and
23-67 with UDP, where one goroutine reads for all peers.

QUIC acknowledges as promptly as TCP does. We did not try it.

## The design

The connection stays, and small batches go by UDP beside it. Frames are numbered, and every batch says how many have
been received. The sender keeps each datagram until then, and its next write to the stream begins with those copies. The pings that
detect silence were there already, and now repair losses too. So there is no new timer, and no packet that only acknowledges.
Frames still come once and in order. Nothing above the transport changed.

- A loss costs a round trip if another datagram follows it, and otherwise 200-400 ms. TCP's timeout is 200.
- Datagrams have no congestion control. So at most 16 of 1,200 bytes are unacknowledged, and a loss moves the connection back to TCP
  until a probe gets through. A firewall that blocks UDP costs only those probes.
- A connection with over 640 batches a second keeps to TCP. That is every connection of a small, busy cluster.
- A datagram is accepted by a random token from the handshake. With TLS it would be sealed with a key exported from the session.

## Results

With the 48 nodes, 14.1 packets became 10.8, or 11.9 and 8.6 without the client's. Bytes rose from 800 to 1,130 a
statement before headers, since each batch has a longer header. See [155](155-shared-raft-connection.md) for the rest,
and for what it costs on three nodes.

`torture` passed seed 15023 behind a user-space link that lost 3% of all packets, doubled 5% and held 5% back by 10 ms.
There 4,565 of 51,332 datagrams were made up for by the stream, and there was no election.

On 24 VMs, 86-88% of the writes to sockets were datagrams at 16,000 and 32,000 requests a second, and about 0.1% of those were missed.
A build that switched every 4 s there gave these medians of five turns, at 835 statements a second for each of 22 machines with clients:

| For each statement | Packets | The machine's CPU, µs | of which the tunnel | the server | p50 of a write, ms |
|---|---|---|---|---|---|
| TCP only | 5.16 | 1,359 | 309 | 471 | 6.3 |
| Datagrams, and [155](155-shared-raft-connection.md) | 4.28 | 1,273 | 271 | 482 | 5.7 |

**That is 6% of the CPU, less than we hoped.** Flat out we could not tell the two apart: about 3,200 statements a second for each machine,
at 450 µs. With only 23 peers many acknowledgements still travel with data. We expect more among 400, but have not measured it.

## Tests that tested nothing

Four other seeds had passed too (15021, 15022, 15024, 15025), and we landed on the strength of two. But the test supervisor marked a TCP port as taken
by holding the UDP port of the same number. So every node that it started warned once, and quietly kept to TCP. Others saw
the warning in their logs. The supervisor now holds other ports, and `TestQuietConnectionsSendDatagrams` fails if that happens again.
Seeds 15026-15028 then passed, the last two with the switch `net.lossy`.

## Not done

- **The rows of an index scan** are two fifths of the calls. Passing the request from shard to shard would halve their packets, and
  cost a hop of latency for each row. An index with `INCLUDE` avoids them, but that is the user's choice.
- **Outcomes that piggyback on other traffic.** Within 50 ms only a third would find any, which is 3% of the packets. Readers would
  have to ask for the others.
- **UPDATE and DELETE without the lock's round** would save 0.04 calls a request.

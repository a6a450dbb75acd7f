# The worker processes copy an index's files, on sockets that the nodes hand over

Status: current. It changes [250](250-bulk-work-in-a-worker-process.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

A build's work ran at idle priority, but its files were sent, received, written and checked by the nodes, at ordinary priority.
An independent check logged every request of 70 builds (three nodes on eight cores, 10 million rows, half of peak). Where 1% of writes may be slow, 1.0 to 1.5% were slow beside a copy.
Its prototype, which copied in the worker on one machine only, kept 4 builds of 5 within the limits, against at most 1 of 5. A text key copies ten times the bytes of a bigint.

## The options

| | |
|---|---|
| The worker listens on a port of its own | Rejected: a node has one port, and firewalls know only that. The worker would also need addresses, certificates and a failure detector. |
| The node relays between the stream and its worker | Rejected: it still copies every byte twice, and does the TLS. |
| Kernel TLS, so that the socket can be passed as it is | Rejected: Go does not hand over its keys, and many kernels lack the module. |
| **The nodes open the stream as before, and pass its socket to their workers** | Chosen. |

Dialing, the check of the certificate, the version and the end of a stream whose peer is lost all stay in the transport. The node closes its own descriptor and keeps a duplicate that is in no poller, or each packet would still wake it. It ends a copy with `shutdown`, which reaches the worker too.

TLS cannot be passed on. So the nodes exchange a random secret inside theirs, and the workers run a second handshake on the bare socket, with a key pair that both derive from the secret. The worker never has the node's key.

**There is one path.** The bytes on the stream are those of the last release, so an old node is an ordinary peer. A stream that cannot be handed over (in the simulation, or with TLS until the cluster's version is 7) is served by the same session code, on a goroutine. The node's own copying is deleted.

Four chunks may now be unacknowledged, in place of one: two threads at idle priority seldom have a core at the same moment. A node has at most 16 copies open to each other node.

## What is not done

Files are not streamed while they are written. Where the CPU is the limit that gains nothing, since another shard's sort fills the wait. It would help a node with one very large shard.

## A wrong turn

To save a round trip, the receiver at first acknowledged a chunk before it wrote it. Both use one buffer, so every file was damaged. The check of the blocks refused them all, as it should.

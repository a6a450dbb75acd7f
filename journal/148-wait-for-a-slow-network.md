# At 100 million rows, make file copies and bulk loads wait for a slow network

Status: current.

No table had been larger than 20 million rows. We filled three VMs' disks: six shards of 17 million rows, 19 GB on each machine, `--memory 4GB`.
[The results](../bench/results/density/README.md) have the set-up and all figures, which were measured. Every answer and audit was right.
Three things broke, and all came from a network slower than the disks. Tests missed them because loopback is fast, and their SST sets are a few megabytes.

## A replica left behind by a build

**Symptom.** Over a third of an idle build's CPU went to `fetch`, on a cluster with no fault.

**Cause.** Once two replicas had a shard's files, the build waited for the third as long again, or 3 s. One machine's link was slower than that. It then fetched the same
entries one by one, with its log standing still. That was still going on when the next build began.

**Fix.** That grace period is renewed for as long as the copy delivers a file within each period. A grace period in proportion to the size would have made a paused node
hold a large build up.

**Cost.** The build now waits for the slowest link. Idle, it went from 21 s to 25, and from 97 CPU-seconds to 72. The unique one went from 30 s to 39.

## Copies that filled the link

**Symptom.** At half of peak the traffic fell 6 s behind, late in the build. The nodes' CPU use dropped meanwhile.

**Cause.** In those seconds each node wrote about 150 MB/s of copied files. The receiver was paced, by its CPU. Writing a chunk takes so little that the
slowest pace still let the sockets stay full.

| Option | Against |
|---|---|
| Charge a fixed time for each byte | What is right for a tunnel slows a build on loopback for nothing. |
| A share of bandwidth, with feedback of its own | A second controller. |
| **Acknowledge each chunk of 128 KB before the next leaves** | A copy makes at most 128 KB in a round trip. |

We built only the last. The wait for a chunk now falls inside the receiver's slice, so the existing pace limits it, and only where the network is slow.
p99 of reads during the build went from 5,865 ms to 19, against 12 before it. The build went from 83 s to 108, with the fix above. It is still not unharmed: the limit was 14.7.

On loopback we saw no cost. Six million rows under 35,000 requests a second took 5.8 and 7.1 s without the acknowledgements, and 5.3 and 7.2 s with them.
On the VMs we cannot separate their cost in an idle build from that of the slow link.

## A load that outran a follower

**Symptom.** In the second run a healthy node was sent two snapshots of over 2 GB during the load. Their sender came down to 1 GB of free disk.

**Cause.** A majority commits without its slowest member, and nothing held a load back for that one. Its link took less than the load made. After two minutes it was
500 MB behind, which is all that a log keeps. A snapshot's iterator then kept every file that the sender's compactions replaced.

**Fix.** A commit of more than 32 KB waits, for up to a second, while a voter that answers lacks more than 8 MB. Small commits never wait, and nobody waits for a silent node or for one that
needs a snapshot. In the third run the logs stayed near 100 MB or below, there was no snapshot, and the rows were in after 187 s instead of 178.

## What held

A killed node was ready in half a second. An emptied one had its 18.7 GB back in 223 s, without traffic. Resident memory stayed under `--memory`, at most 4.15 of 4.29 GB.
A build's temporary files took one to two times the size of the index, on each machine.

## Left

- A snapshot still keeps the whole node's replaced files while it is sent. Under heavy writes that needs gigabytes to spare. (Fixed in [176](176-send-snapshots-without-keeping-files.md).)
- The load wrote 80 GB on each machine for 19 GB kept. Keys come only roughly in order, so their files overlap and are compacted.
- A shard is scanned and sorted by one task. At two shards a machine, an idle build uses about two cores. (No longer: [174](174-helpers-within-a-build-task.md).)
- This is 44% of Tallow's rows for a machine. The disks allowed no more.

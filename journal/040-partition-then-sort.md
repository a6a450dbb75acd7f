# Partition index entries at the source, and sort them at the destination

Status: current, but [141](141-shuffle-at-800-shards.md) replaces the owner's calls and the streams.

## The problem

An entry is derived on its row's shard, and belongs on another. So a build is an
all-to-all shuffle with a sort in it. It must fit 20 million rows in a 512 MB node, and
nothing on one machine may grow with the square of 800 shards.

## Where to sort

The design had scanners sort runs, and destinations merge them. We did not build that.
The count is arithmetic, not a measurement: at 30 billion rows a scanner makes some 2 GB
of entries, or 30 runs of 64 MB. A destination would merge 400 machines times 30 runs,
with 400 streams open at once. One broken stream would fail the merge.

So scanners only group entries by destination, in compressed blocks. A destination pulls
from four nodes at a time into an ordinary external sort. A pull that breaks is repeated
from another replica, and the sort drops what came twice. The price is a second trip
through temporary storage, and less compression on the wire than sorted keys would get.

## The sort

A radix sort on seven bytes of key at a time, which splits only on bits that differ,
then a merge by a tournament (loser) tree. Measured, 2 million 16-byte keys, one core,
one run each:

| Buffer | 1 MB | 4 MB | 16 MB | 128 MB (no merge) |
|---|---|---|---|---|
| ns a record | 236 | 180 | 172 | 201 |

We expected the large buffer to win. It did not, probably because it leaves the CPU's
cache. So a task needs only 4 MB, and the rest of the budget is one pool that keeps
anybody's blocks off the disk. Spill files are unlinked when made, so a crash leaves none.

## Who does what

[141](141-shuffle-at-800-shards.md) replaced the calls, the list of exceptions and the streams below.

The job's owner makes one blocking call for each task. Nodes remember results until the job
ends. A new owner makes the same calls, and gets the finished ones back at once.

Destinations are not told where all 800 scans ran, only about those that did not run at
the expected replica. If a scanner is gone they ask the shard's next replica, which
scans on demand. All use the same order, so it scans once. A machine that answers but
does little has its task started on another replica too, and the first to finish wins.
The owner tells such a machine from one with a large shard by the work that it has done,
not by the time taken.

For each shard that it loads, a machine opens one stream to each node. That is 800
connections in all at the target size. We have run this on three nodes only.

## Not done

A shard is one task. With fewer shards than cores, or one shard with a third of the
entries, cores stand idle. Splitting a scan by key range would need no change of protocol. (Done in [174](174-helpers-within-a-build-task.md).)

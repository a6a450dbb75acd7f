# Delete an overwritten version by its timestamp, and compact less eagerly

Status: current for compactions; [1902](1902-sweep-garbage-in-key-order.md) replaces the queue.

## The problem

Old versions are kept for a minute. Our profiles were of the first fifteen seconds, so none showed
what garbage-collecting them costs. With the retention set to three seconds, the collector took 6.8% of the
CPU at peak, and compactions took 9.4%, where they had taken about 5%.

All figures are shares of the CPU of three nodes, from single runs of 18 to 30 s on 8 million rows.

## Searching

For each overwritten key, each replica searched the store for the versions to delete. A follower
has none of those blocks in its cache.

But an update of a row knows the time of the version that it replaces. The garbage queue now holds that
time, and the version is deleted by its exact key, with no search. The collector fell from 6.8% to 3.4%.

We first did the same for deletions, and took it out before running it. A tombstone that goes
while any version is still under it brings the row back, and [01](001-etcd-raft-and-pebble.md) has a case where one is.
So deletions still search, as do index entries, whose time nobody knows. A mistake can
now only leave a hidden version behind.

With a second index to maintain, those searches brought the collector to 5.5%. It took 32 keys
at a time, in the order written, so nearly every search opened other files than the last.
It now sorts a thousand first: 3.4%. The batches and their pace are as before.

## Compacting

Nearly half of all compactions were of the kind that Pebble starts for a file with many deletions. It counts a
block with a hundred of them as dense, and one of our index blocks holds five hundred entries.
It then pushes the file down, though that may rewrite forty times its size.

| | Compactions |
|---|---|
| Pebble's default | 9.6% |
| That kind switched off | 2.2% |
| Only for files in which half the blocks are almost all deletions | 2.7%, 1.7% |

We took the last, so that scans still recover after a mass delete. We did not measure that case.
The runs are short for this: a level that overflows later will add to all three figures.

Four flushes now gather in level 0 before they are merged down, not two. Scattered writes rewrite
the whole next level each time. In 40 s that level wrote 1.9 bytes for each that it took in, where it had
written 3.2. The cost is one more filter to ask for the average read, and a longer compaction when it comes.

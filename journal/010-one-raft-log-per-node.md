# Share one Raft log among all of a node's shards

Status: current.

## The problem

A write is acknowledged only when a majority has it on disk. A node hosts a dozen
shards or more. One sync of a small append took about 200 µs on our disk, and in a
profile of 64 writers `fdatasync` was still 14% of all CPU. A log for each shard
would multiply that.

## Options

Only the last was built. The reasons against the others are structural.

| Option | Against |
|---|---|
| Entries in a second Pebble database | Each entry is written twice or more, then deleted by compaction. Another memtable for every idle node. |
| etcd's `wal` package | One group to a log, and no way to read one entry back. |
| Pebble's `record` package | It frames and checksums, which is 40 lines of ours. It splits records over 32 KB blocks, so an entry is not one read at a known offset. |
| Segment files of checksummed batches | We own the format. |

## What it does

- **A batch is one frame, and one sync.** The next fills meanwhile. No timer is needed:
  the busier the disk, the larger the batch.
- **Torn or corrupt?** Only the last frame can be torn, since a frame is written only
  once the one before it is durable. A bad frame with a good header after it is
  corruption. A test flips every 13th byte of a log in turn. Corruption of the very
  last frame looks like a torn write; the replica then recovers that data from its
  peers (entry 12).
- **Files are reused.** Measured, one small append and its sync on ext4, three runs of
  5,000: 190-225 µs to a file that grows, 162-166 µs over old blocks. We expected more
  of a gain. We kept it because a sync that needs no journal commit should not queue
  behind other files' metadata. That part is reasoning, and was not measured.
- **Truncation has no record.** Each segment opens with every group's term and vote, and
  each append names the entry before it. So deleting the oldest files is all there is to it.
- **The store has no log of its own.** At 32 MB we flush the store, then delete segments
  behind what was applied before the flush. Without the flush a test loses writes, five
  runs of five. Its first version passed without the flush: it ended before the first
  truncation. We found that by taking each safeguard out in turn.
- **A stalled group's entries are copied to the end of the log** if they are few, so
  that they keep no old segment alive. Entries that are kept only for a lagging
  follower are not copied (entry 67).
- **A leader waits for a slow follower** until the log is half the size of the store,
  within 96-512 MB. Past that it is cheaper to send the follower a snapshot.

## What failed

The crash tests lost a whole log on their first run. We synced its directory and the
parent, but had made the grandparent too. Now each directory made is synced into its own parent.

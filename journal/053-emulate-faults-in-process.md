# Emulate power cuts, bad disks and clock drift with switches in the process

Status: current.

The checker needs power cuts, bad disks and drifting clocks on one machine, without root.
The release build must pay nothing for them.

**Lost writes.** SIGKILL loses nothing, since the page cache outlives the process. We weighed three
ways to lose it, and built only the last.

- A FUSE file system or device-mapper target reaches every file, etcd's too. It needs root, and tests
  may need only Go.
- Pebble's in-memory file system can be cloned as a crash would leave it. The replica's tests use it.
  But it dies with the process.
- A wrapper holds writes in the process until they are synced. A kill then drops them. It writes
  the second half of each write first, so a kill during a sync tears it.

It does not reach etcd, which opens its own files, and it never undoes a rename. Real machines must test those.

**Drift.** The switch changes the clock's rate and keeps what it has gained. Scaling the reading
would have made it jump at each switch, which no promise covers.

**A safeguard that another covers.** Three switches had to be shaped so that a checker could see them.

- `backfill.late-timestamp`: the comparison of hashes would fail the build first. The switch removes both.
- `raftlog.no-fsync`: with the disk epochs unsynced too, every node would find its disk old and wait
  for the others. That is an outage, not a lost write. So disk epochs are still synced.
- `shard.no-unique-lock`: at first it removed only the shard's latch on the value during a commit. The
  checker raced three upserts of one value about 60 times and saw no duplicate. The statement's lock
  on the value covers for the latch as long as the leader lasts. The switch now removes both.

The first two we reasoned out. The third the checker found.

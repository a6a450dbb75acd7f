# A reused iterator could miss a commit, and a replica that failed to load blocked elections

Status: removed in part: the reading past the memtable that had the first bug is gone; see [240](240-remove-mechanisms-that-gain-nothing.md). [225](225-a-broken-replica-stays-in-raft-and-retries.md) extends the second fix.

The commit path, the read path, the transport and the ingest were all made faster in the same hour, by different authors.
Someone who wrote none of it read each change, and looked for what they broke together.

## The bug

Nobody saw a symptom. It was found by reading, and confirmed in Pebble's source.

A read by key leaves out the memtable when its key's last write is in files. It then reuses a Reader of the files, as long as no file has been added since.
That assumes that a Reader which has a file sees all of it. But a Pebble iterator also stops at the sequence number that was visible when it was made.
And a committing goroutine lets go of the memtable *before* it makes its batch visible. If that thread loses its core there for as long as a flush takes:

1. The flush ends. The batch is in a file, and is not yet visible.
2. Some read makes a Reader. It has the file, cannot see the batch, and is kept for reuse.
3. The batch becomes visible, and its write intent ends.
4. A read of its key gets that Reader, and the version before. So does a commit's check that the row is unchanged, which would lose an update.

The Reader is dropped within 250 ms, but the old version may by then be in the row cache.

## The fix

A Reader notes how far commits had got when it was made, and is reused only for reads that need no more. That costs one atomic load.

## Why tests missed it

The window is a few instructions long. We ran the test that races reads with flushes for 100 s, with 16 threads on two cores, and it never failed.
Pebble has no hook at that point either. So the new test makes such a Reader by hand. It failed before the fix.

## Tests for draining the side writes

The side-write buffer ([104](104-side-write-buffer.md)) had come with narrower tests than the design that it replaced ([107](107-wait-for-a-lease-renewal.md)).
Now a replica is crashed, or copied as by a snapshot, after each batch of a drain and before each write to the disk. It must end with the whole index.
The tests found nothing. They do fail if the queue is deleted first, or if a replica that has its SST set skips the drain at the end of the pin.

The first version outgrew the memtables to force flushes in the midst of it, and took a minute under the race detector.
An unreadable record in the queue stops it at the same points, in a second.

## An older bug, which seed 9103 found

We ran four new seeds on the changed code. In one, a shard never had a leader again.

Node 3 was killed, and a file of node 2's store was corrupted. Node 2 could not load the shard, and so took its replica out of Raft. But it still told node
3 where its log ended, and a restarted replica supports no candidate that is behind such a recovery response. By that rule only node 2 could have been
elected. And node 2 would not drop its store until node 3 had caught up. Earlier tests damaged a node whose peers had all of its log.

Now a replica that cannot load its shard stays in Raft, as the documents always said. Its log is sound. If it is elected, it passes the log on, and then
the leadership. Ignoring its recovery response would have been simpler, but that log may hold the only copy of an acknowledged write.

We started the failed run's disks again. With the old binary the shard stayed down. With the new one node 2 had rebuilt itself in three seconds.
A test in `replica` stages the same, and failed before the fix. A replica that met the damage later, while it applied the log, still left Raft: see [117](117-failed-replica-stays-in-raft.md).

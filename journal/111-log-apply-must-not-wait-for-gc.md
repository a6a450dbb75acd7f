# Applying the log must not wait for dropped-index GC or for other shards' ingests

Status: current.

## The bug

It was found by reading ([110](110-reused-iterator-missed-a-commit.md)). We did not see it in a cluster, and did not measure how long it could last.

A replica drains its side-write buffer when it applies the end of a pin ([104](104-side-write-buffer.md)). For that it took the lock that keeps the
garbage collector and ingests apart. But dropped-index GC holds that lock through a flush or a compaction, and waits with it behind the dropped-index GC
of all the node's other shards. Another build's ingest holds it too.

So a `CREATE INDEX` that ended while an earlier `DROP INDEX` was having its keys removed could stop a shard's log. A leader's lease is renewed through the log,
and after a second or so it would serve neither reads nor writes. No answer would be wrong, but an index change would have blocked writes.

## The fix

The goroutine that applies the log never needed that lock. The shard's GC safe point moves only when that same goroutine moves it, and the index cannot
have been removed. It only has to wait for a drain that is under way, which now has a lock of its own. An ingest that comes to drain the buffer later
finds the queue empty.

The other way was to let go of the lock during the compaction. That would still have left the wait behind ingests, and we did not build it.

## Why tests missed it

Their indexes are small, so the lock was held for milliseconds. The new test holds it, and applies the end of a pin. It hung before the fix.

## The same, for large commits

A bulk load's versions are stored as files, by the goroutine that applies the log. A node ingests one at a time, each with several syncs. So that
goroutine could wait behind the ingests of every other shard, and behind their dropped-index GC. If a sync takes 30 ms, we reckon some seconds for sixty
shards. This too was found by reading, and shown only by a test that holds another ingest.

Such an ingest now waits for its turn for half a second at most. Then the versions go through the memtable, and the shard makes no files for two seconds.
The cost is a file written in vain. One wait is left: an ingest that overlaps the memtable still waits for its own flush.

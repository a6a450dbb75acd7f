# Drop a corrupt store whole, and rebuild it from the peers

Status: current, but [233](233-a-damaged-node-decides-shard-by-shard.md) replaces the rule for when dropping is safe.

Before, a bad block in the store made Pebble panic, at every read of it. A bad manifest, identity or etcd
database kept the node from starting. Only a bad Raft log was handled, and only at the start.

**One shard, or the whole store?** Pebble says which keys a bad file holds, so we could drop just those shards and
fetch snapshots. That moves less data. But it needs a second way to recover, beside the one for an empty disk,
and does nothing for a bad manifest. We drop the whole store. On a large node that is slow, and it is the
first thing to improve.

**In place, or a new process?** Stopping the layers cleanly waits for goroutines that may be stuck in
the damaged part. A crash is the path that is tested most. Exiting would need a supervisor, so the node
replaces itself by `exec`. The read that found the damage never returns, so no caller can mishandle its error.

**When is dropping safe?** If a peer is down, the damaged node's vote keeps its shards alive, and its log is sound. So
it asks its peers first, and meanwhile only stops leading. If two are damaged, the lower ID goes first. A node that
cannot open its store has no such choice. It moves the files aside, and deletes them once its peers are known to be
intact.

## Damage that looks like a crash

Both Pebble and etcd take a bad record for a torn last write, and carry on with what came before.

- Pebble stops reading its manifest there, and then deletes the files that it does not know. On a lone node that would
  destroy the only copy. We saw this in its source, and a test with a corrupt manifest started with no error. We now
  look for a good record after the bad one, as the Raft log does.
- A test overwrote 64 bytes near the start of etcd's log, and etcd's reader reported no error. We now compare the
  log's end with the index that the database has applied.

etcd's database has no checksums. We read all of it before we use it, which finds bad pages but not a changed
value. A member that restarts while the others have a leader copies from them anyway, so the gap is for a restart of
all members, and for damage under a running one. Checksums on our own values would close it. A seed then found the gap: see [80](080-checksum-etcd-values.md).

The identity file is small, so it gets a checksum and a second copy. That also lets a lone node repair it.

## An SST file that is cut short

Overwritten SST files were handled, but a test that truncated them under a running node got `XX000: EOF`. Pebble calls only
a bad checksum or a missing file corruption. Any failed read of an SST file now counts, a bad sector included.

## When every node is damaged

We had thought of one bad disk at a time. But one cause can strike all nodes, and each then takes the others for sound.

That happened on real machines, with directories from before the identity had a checksum. Every node set its data
aside. Together they founded a new cluster, found their peers intact, and deleted the old data. Our tests had damaged one
node of three, or a lone one.

Looking for the same mistake elsewhere, we found that only the store was set aside. The Raft log stayed, and was reset to
match the empty store. On all three nodes that would lose every write not yet flushed. The log now moves with the store. A
test damages all three, moves the files back, and counts the rows.

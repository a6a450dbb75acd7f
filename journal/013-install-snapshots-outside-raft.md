# Install snapshots outside Raft, and restart the replica

Status: current.

## The problem

A shard may be gigabytes. etcd/raft's snapshot is one message. It also expects the
application to save snapshot and log together, and ours are in two places that cannot be
written atomically: the store, and the shared log.

## Options

| Option | Against |
|---|---|
| Keys as batched puts | The design measured 3,600 ns a row, against 197 ns to write and ingest a file. Not atomic. |
| Send Pebble's own files | They hold other shards' keys. |
| Stream keys, write files, give Raft a snapshot message, install when it asks | Raft runs on while the install is pending, so installing would be a second recovery path to get right, besides the one after a crash. |
| The same, but stop Raft, install, and start it again | The replica answers nothing while the files are ingested. |

We took the last. One `IngestAndExcise` swaps the shard's whole span, its applied index
included. Then the replica starts as it does after any crash, by one rule: what the store
holds is committed, so if the log lacks that entry, the log starts afresh after it.
A crash between the two steps is therefore no special case. A test kills a node there.

Memory is a 256 KB chunk at each end. A node sends two snapshots at once and receives two.

## A pitfall in Pebble

With no write-ahead log, Pebble loses an ingest that overlaps the memtable, unless
`DisableIngestAsFlushable` is set. Our first test of it passed with the option off: by the
time it crashed the node, Pebble had flushed. It now copies the disk at the moment the
ingest returns, and fails without the option. (Since entry 42, a flush after each ingest does
the option's work, and the same test guards that.)

## Not done

Snapshots are not compressed on the wire. (Since [123](123-throttle-replica-moves.md), those for new replicas are paced.) One that is cut short starts again.

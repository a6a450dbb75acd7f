# Build on etcd, etcd/raft and Pebble

Status: current.

## The problem

We need a replicated, sharded, multi-version (MVCC) store under the SQL layer, and a small
consistent store for the catalog. The product must be one binary that starts with
no set-up. We write no consensus and no storage engine of our own.

## Options

None of these was built and measured against another; the reasons are structural.

| Option | For | Against |
|---|---|---|
| TiKV, FoundationDB or YugabyteDB underneath | Years of testing | No server for any of them was found in the package registries that we build from. Each is a second system to install. TiKV and FoundationDB fetch a timestamp centrally for each transaction. None lets a shard enforce a schema lease, which is the guard that we most want. |
| etcd for everything | One part | One Raft group, a few gigabytes. |
| etcd for control, etcd/raft and Pebble for data | All embed in a Go binary. etcd/raft does no I/O, so many groups can share one log and one fsync. Pebble ingests sorted files (SST ingestion), which is all that a backfill needs. | We own the glue: the log, snapshots, membership, transactions. |

We took the third.

## Keeping the way open

Everything above package `txn` sees only get, scan, lock and commit over bytes. A
store like TiKV could stand there. It would have to supply two things that such
stores lack: refusing a commit past a lease's end, and ingesting at a fixed past
timestamp.

## How MVCC versions are laid out

One Pebble database serves all of a node's replicas, so they share a cache and a
memtable; a shard is a key prefix. It has no write-ahead log, since the Raft log is
one.

- **Versions in the key, newest first.** We considered keeping the current row in
  place with an undo log beside it, which makes scans of hot rows cheaper. But a
  backfill's entries, stamped with its snapshot, must be inserted *under* later
  writes, without the backfill reading those writes. Only versions in the key give
  that for free.
- **A deletion is marked in the key's last byte**, not in the value. Values are then
  stored untouched, and a scan recognises a tombstone without fetching a value.
- **Garbage is queued, not searched for.** Pebble has no compaction filter. Scanning
  30 billion rows to find the few that changed would cost in proportion to the table.
  So each commit that overwrites something leaves a record, ordered by time, and each
  replica processes the records of that queue that are older than the GC safe point.
  Plain inserts leave none.
- **Garbage collection deletes every version below the one visible at the safe
  point**, not just the next older one. The cheaper rule was our first idea, and is
  wrong: a backfilled entry can sit under a live write's copy of the same key, with
  no record of its own. Deleting a later tombstone and one version would bring the
  other back. That argument applies to tombstones. An update may take the cheaper
  rule: see [99](099-cheaper-garbage-collection.md).

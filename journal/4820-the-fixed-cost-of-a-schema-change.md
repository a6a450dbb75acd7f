# The fixed cost of a schema change

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

An index on 100 rows took 100 times as long as in PostgreSQL, and a dump of 53 empty tables 42 s against 0.5.
The goal was ten times. **It is not reached:** a dump now loads about a quarter sooner, and still takes about 35 times as long.

All times here are from three nodes and 12 shards on three cores of a **very busy** machine, with fsync on. The counts and the split of the time are from one trace of each binary.

## Where the time went

We logged every call to etcd, every round to the shards and every phase of a build. A `CREATE INDEX` on an empty table took 102 ms, and made 57 writes to etcd.

| | Writes | ms |
|---|--:|--:|
| Five versions: the publication, then each node's grant, then each node's erasure of its old lease, with reads in between | 36 | about 45 |
| The table's lock, the job's id and record, its four saves, and its end | 9 | about 19 |
| The end of the pin, with a receipt for each shard | 12 | 8 |
| Side logs, pin and fence | | 8 |
| Scan, load and verification | | 10 |
| The gate | | about 4 |

A primary key on a table without one builds two indexes or more, and retires the old ones, so it takes three to four times as long.
On 100 rows the load adds about 50 ms, for the sorts, which begin at a poll of 4 ms, and for a file on each replica of each shard.

**Our first guess was polls and pauses. That was mostly wrong.** A job's steps are driven by events already. The time is a chain of some 25 writes to etcd,
at 1.5 to 5 ms each, and the CPU profile is flat. The one tick on the path is etcd's own: see the third change.

## What changed

| Change | By itself, for one `CREATE INDEX` |
|---|---|
| **A node says that it has released a lease,** when the owner asks through a relay, and its next grant erases the record (`lease/release.go`). | 15 writes fewer, though 3 follow later if no other version does. A version is two writes in a row, and not three. The answer takes 0.3 to 2 ms, where the erasures and the reads after them took 3 to 7. |
| A node's shards share the writes of their receipts. | 12 writes become 6. A node makes about two, however many shards it leads. No gain in time shows at 12 shards. |
| A client waits for its job on a stream that starts at etcd's present revision. etcd serves a watch that starts behind only at its next catch-up, every 100 ms, and any write between a read and its watch puts it behind. | Read in etcd's source, and not timed alone. It concerns jobs that take under 100 ms. |
| The formers go into their version's transaction. | One write fewer. |
| A job that made the current version is not checked against etcd again, nor reloaded when the watch has brought its record. The tracker reads only when a record that it waits for is deleted, and only from the last settled version on. | About 26 reads become 11. Reads of ranges were 9% of the CPU, most of it a walk over keys in etcd's index, which keeps deleted ones. |

The rule of the leases is the same: only the current version is granted, by etcd, and no version is published while an older lease is in use.
There is one cost. If a node reaches etcd but the owner cannot reach it, each version waits 100 ms for the erasures.

Three runs of each binary in turn. The dump has six tables with identities, keys, indexes and foreign keys, in `pg_dump`'s order. The times of statements are medians.

| | Before | After | PostgreSQL 15, one node |
|---|---|---|---|
| The dump, s | 7.4, 11.1, 8.7 | 6.5, 7.7, 6.1 | 0.16, 0.21, 0.18 |
| Its indexes, ms | 169, 182, 159 | 119, 169, 142 | 2 to 3 |
| Its primary keys, ms | 419, 709, 568 | 378, 469, 308 | 2 to 3 |
| An index on 100 rows, ms | 253, 201, 237 | 196, 228, 287 | 3 to 8 |
| Its drop, ms | 74, 67, 83 | 53, 58, 72 | 1 to 3 |

**On 100 rows no gain shows above the noise.** Nothing was timed on a quiet machine or on many nodes, where the halving of the leases' writes should count most.

## Not taken

- **Shortcuts for small and empty tables.** An earlier trial, whose code and raw results were not kept, had them. Nearly all cluster tests hold a build of a small table
  at a fault point, so the shortcuts had to be off in the tested binaries. That for an empty table also stored no receipts.
- **No grant for each version.** A lease could cover the next version too, since the owner waits for its holder's word or its end anyway. A version would then be one write,
  and we estimate a quarter less time. But `ledgerline.nodes` and the check of P3b read each node's version from its record, and would need another source that is as independent of the owner.
- **One write for the grant and the erasure.** The node would have to stop its statements first, and they would wait for etcd.
- **An alteration's first build in the version that begins it, and each next build in the version that ends the last.** That saves about 8% of a dump's versions.
- **No save before a proposal that follows at once.** That is two writes of 35, and a new owner would repeat more.

Ten times PostgreSQL's time is about 11 ms a statement, which is what one version costs here. So no tuning of a path with five versions for an index reaches it.
What can is fewer versions for each statement: those of a block already share theirs, so a loader could send a schema in blocks, or run its statements side by side.

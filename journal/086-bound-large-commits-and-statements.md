# Send large commits through a window, and charge large statements to memory

Status: current; [217](217-charge-what-sessions-keep.md) charges the statements and portals that it left uncounted.

[61](061-derive-memory-bounds-from-one-flag.md) left two gaps. Commits of 64 MB took a 2GB node to its limit, and moved leaders. A
statement's text, tree and parameters were charged to nothing.

All figures were measured, one run each, on a machine that others kept at a load of 10 to 500. The commits are
`bench/stress -mix copies -copy-width 100000 -connections 12`, on three nodes that share a disk.

## Large commits

| `--memory`, commit | | Highest resident | Changes of leadership | Snapshots | Commits a second |
|---|---|---|---|---|---|
| 2GB, 64 MB | before | 2,058 MB | 16 | 6 | 0.7 |
| | now | 1,774 MB | 0 | 0 | 1.7 |
| 256MB, 7 MB, cores shared | before | 365 MB | 0 | 0 | 0.9 |
| | now | 238 MB | 0 | 0 | 1.3 |
| 256MB, 7 MB, cores of its own | before | 255 MB | 0 | 0 | 4.9 |
| | now | 258 MB | 0 | 0 | 6.5 |

The second row had cores to itself and the first did not, so compare their rates with care. Garbage fills the heap up
to Go's limit, so a busy 2GB node takes about 1,750 MB by design.

A profile showed little that was live, and 27 GB allocated in seconds. The causes, and what was done:

- **Buffers grew by a quarter at a time,** which copies a large message five times. Messages now reserve their size. The
  log writes large entries from where they are, and no longer copies them under the lock that all groups need.
- **All prepares left at once,** and so were in every queue, frame and batch together. Now an attempt's prepares go through a window:
  at most 1% of `--memory`, and at most 8 MB, is in flight at once. That also bounds what a heartbeat waits behind. With 8 MB for
  every node, the 256MB one still reached 272 MB. A window could make the last prepare miss its lease on every try, so the gateway
  lifts that limit when half of the lease is gone.
- **A COPY kept its rows for a retry in one growing buffer,** and an idle session went on holding it.
- **malloc kept large blocks in its arena.** Fixed thresholds saved about 20 MB of 256.
- **Leaders moved because the disk was called slow,** not for lost heartbeats. A frame is now synced every 4 MB, and each such sync
  counts as progress. That was not enough: with the disk saturated, a run still had 16 changes. So for 10 s after the log has grown
  by 1 MB in a tick, a write may take 5 s instead of 1. The cost: under a bulk load, a hung disk is noticed 4 s later.

Not taken: a connection of their own for heartbeats, since recovery relies on the order of a peer's batches. And a bound at the
shards on others' prepares, which can deadlock.

## Large statements

For each token of a list of values, the C parser took 84 to 194 bytes for a moment, and the tree 64 to 141. Chains of
operators took 359 and 226. We charge 320 a token, plan included, and 6 a byte. The lexer counts tokens anyway.
A statement under 128 KB by that reckoning, and a message under 16 KB, touch no shared counter.

| Option | Against |
|---|---|
| Lower the limit on tokens | Many statements at once still kill the node. |
| Refuse when a budget is spent | An INSERT of 512 KiB takes tens of megabytes. A loader with a few connections would fail. |
| Wait in a queue | Admitted statements may wait for the locks of one that is still queued. Prepared statements never release their memory. |

We took the last. Half of each memory quota is kept for transactions that are already open, and a wait ends after 30 s with 53200. A
session keeps only the text of a large prepared statement. Its tree is in a bounded cache that all share, or is parsed again.
A large message stays in the socket until the quota allows it. It is then allocated whole, and its sender is cut off if it stalls for 10 s.

24 INSERTs of 512 KiB at once took a 256MiB node to 176 MB, and none was refused. The cost: a small node runs such statements one at a time.

## A transaction's size

A 512MB node takes 62,000 rows of 150 bytes, which is 8 KB of `--memory` a row. The charge is 1,080 bytes, against a share of 15%. We tried larger
shares, with three gateways each committing all that they could:

| Share | Rows | Highest resident |
|---|---|---|
| 30% of 512MB | 120,000 | 506 MB |
| 20% of 512MB | 82,000 | 425 MB |
| 20% of 256MB | 36,000 | 255 MB |
| 20% of 256MB | 95 of 100 KB | 313 MB |

Those runs came before the smaller window and malloc's thresholds. We left the share alone. The buffer is a minor part: the rest is a
decoded `Write` for each key at the gateway, the leader and every replica, for three gateways' commits at once. A `Write` went from 96 bytes to 80.
A real gain needs replicas to keep prepares encoded. Since [109](109-packed-writes.md) they do.

## Left

- A 256MB node has no margin while every gateway commits all the wide rows that it may: see the last row of the first table.
- With the cores about twenty times oversubscribed, a 2GB node reached 1,931 MB, in a run with the 20% share. Go's garbage collector
  falls behind.
- One shard's part of a commit is still one entry. On a cluster of few shards and a slow network, it can hold heartbeats up. Not measured.
- Not counted: small prepared statements, those made by SQL's `PREPARE`, and the arguments and plans of portals that stay open.

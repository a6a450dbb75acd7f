# Judge the system by the time to add an index without harming the traffic

Status: current. [4900](4900-pool-the-runs-and-judge-with-controls.md) replaces its rule for *unharmed*.

Ledgerline exists to do one thing better than its peers: add an index to a large
live table, and drop a stale one, while the traffic does not notice.

**The number** is seconds from `CREATE INDEX` until the index is readable on every
node, with the traffic unharmed. Unharmed means: the offered rate was held, no
request failed, every answer was right, and p99 stayed within 1.25 times its
value before the build (or 2 ms more, if that is larger) and under 20 ms.

**The target** is a marketplace (the benchmark calls it Tallow) on 400 machines and
800 shards, at 150,000 writes and 600,000 reads a second: 300 million rows indexed
within 30 s. On one machine the peer is PostgreSQL 15 with two quorum standbys. The
figures that we were given for it, not measured by us: 57,000 requests a second on 8
cores, and about 12 s to index 20 million rows at half of that, with p99 rising 2 to
18 times.

## What follows from it

Three small experiments were made before this code was written. We took their results
as orders of magnitude, and they shaped nearly everything.

| Experiment | Figure | Consequence |
|---|---|---|
| A small call between two small VMs | 160-600 µs of CPU | No central call per transaction. A read by key is one call. |
| Index entries as random puts into Pebble | 3,600 ns each, before replication | A backfill must not go through transactions or the log. |
| The same entries scanned, sorted and ingested as files | 555 ns each | It ingests files. |

An index that gives wrong answers is worse than a slow one. So the order of work is: right
answers, then this number, then the rest.

# Split a shard by copying it into new Raft groups, and retire the parent

Status: superseded in part: [2181](2181-a-split-moves-files.md) copies the snapshot as files.

## The problem

The number of shards was fixed, so a cluster could not outgrow its founder's guess. Two things make a split harder here than in TiKV or CockroachDB.
A shard is a range of *hashes* whose keys are stored in *index* order, so no key divides its data, and a split must rewrite it. And a disk may be old or empty, so a replica
cannot be trusted to remember that it has applied a split.

## The options

1. **The parent keeps its ID and half of its range,** and requests carry an epoch. It copies half as much. But every request, prepare, lock and scan position would have to be checked against an epoch,
   the parent must filter or delete the half that it gave away, and every cluster would pay for the checks.
2. **Each replica rewrites its own files at a log entry,** as YugabyteDB does. Nothing crosses the network. But the children's first state would be in nobody's log. A replica with an old disk would make them a second time,
   and a replica that got a snapshot past the entry would never make them. Applying the entry would also take minutes.
3. **The parent stays, for reads below the split.** The children need no history. But a backup's snapshot keeps two copies for an hour, and every read must choose.
4. **Copy into new, empty shards through their Raft logs, and retire the parent.**

We chose 4. **A shard's range never changes and its ID is never used again,** so the ID is the epoch. A stale gateway asks a shard that no longer answers, as it does after a move, reads the map, and asks the children.
Scans and portals go on in each child after the last key that they had. The children are ordinary shards from their first entry, so snapshots, recovery and the voter record need nothing new, except at their [founding](421-founding-a-shard-with-untrusted-disks.md).
The copy is an index build's catch-up: every version keeps its timestamp, and so may arrive twice, late or out of order. A cluster that never splits pays a test of two flags for each request.
The price is that every byte goes through Raft once, and is stored twice for a while.

## The steps, and what a crash leaves

A job writes a record for each parent into the shard map. The parent's leader drives it, from that record and from a state in the parent's own log. So the job's owner may die at any time, and the parent's next leader goes on.

| Step | Durable | After a crash of any nodes |
|---|---|---|
| The job records the split | map: `Founding` | The nodes found the children. If they have no leaders in 30 s, it is rolled back. |
| Every child has a leader | map: `Copying` | The next leader begins. |
| The side log opens, and a snapshot is chosen | parent's log | It is chosen again, unless it was logged. The safe point is held meanwhile. |
| The history is copied, and then the changes | children's logs; the position in the parent's, every second | At most a second's work is sent again. |
| The parent drains its write intents, for up to 2 s | nothing | It serves as before, and tries again. |
| It is sealed | parent's log | The next leader is sealed too. It goes on, or rolls back after 5 s. Requests wait. |
| The last changes are copied, and the children are activated | children's logs | Both are repeated. No request can reach a child yet. |
| **The switch** | map: `Switched` | There is no way back. The parent stays sealed. |
| No shard has an unresolved attempt from before the seal | map: `Erased` | Each node erases the parent when it sees that, or when it starts. |
| Or, before the switch: a failure or a cancel | map: `Abandoned` | The parent's leader unseals it, and the nodes erase the children. A new try has new IDs. |

`Switched` and `Abandoned` are a compare-and-swap on one key, so at most one shard ever serves a hash.

## What a child inherits

- **History:** every version that a read at the parent's safe point or later can see, tombstones included, and that safe point. So old snapshots, backups and SERIALIZABLE's validation work as before.
- **Watermarks:** it commits only above the seal, which is above every read that the parent served. It has the fence, the oldest attempt that may be accepted, and each index's state.
- **Row locks,** as a leader's successor gets them. Safety does not rest on them.
- **No prepare.** The parent is sealed only when it has none, so there are no tentative rows or dependencies either. An attempt names its participants by ID, and recovery goes on asking the parent, which is why that is erased last.

Gates, sequences and foreign keys' tombstones are keys like any other. The driver finds each key's hash from its index's definition, which also covers local indexes and heavy values.

## Builds and splits exclude each other

A build counts on the same shards from its side logs to its validation. A split begins only if the catalog has no unpublished index, as a condition of its etcd transaction. A build publishes that index, and then waits for the map to have no split.
Splitting under a build would have meant dividing side logs, pins, SST sets and tasks, for a case that can wait.

## Wrong guesses

- **"A key of an unknown index belongs to a dropped one, and may be left behind."** With transactional DDL, a table's rows commit before the catalog has the table. The driver now reads the jobs, the catalog and the records of dropped indexes, in that order.
  A key that is still unknown fails the split. It is never left behind.
- **"A job that has waited finds what it was submitted for."** Behind a split, a second `REINDEX` of one index was accepted before the first had begun, and then failed with 42704. It now gets the 55006 that it would have got a moment later.

## Checks

`test/split` runs splits under open transactions, portals, locks, backups and crashes. `torture --splits` and a quarter of the simulation's seeds split all the time, and aim half of their faults at the steps above.
The simulation notices a missing seal. It missed a missing last pass until most seeds were made to seal late, because its thin traffic seldom wrote in that moment. No seed has yet noticed missing history; `torture --splits` does.

Seed 5330, at `e1f7aad8`, found an older bug in moves. A learner that had caught up counted as stalled while its promotion waited for other things, so the balancer gave two healthy nodes no replicas for three minutes.

## One measurement

Three nodes and the clients shared three cores of a busy machine, with a million rows and 1,500 requests a second (`ledgerline workload run --variant control --rate 1500`). Going from four shards to eight took 19 s, and no request failed.
Requests waited 16, 24, 136 and 416 ms for the four switches. Over the 50 s around it, p99 was 84 ms for reads and 122 ms for writes. In one run without a split, its phases had 4 to 7 ms and 23 to 123 ms.

# Give the lock table, the write intents, the row cache and index ingest their own APIs

Status: current.

## The problem

A review of the code counted 58 methods of `shard.leader` in 13 files, and five mutexes in `shard.machine` with no stated order.
Any method could reach into the maps of the lock table or the list of write intents, and many released the shard's mutex without saying so.

## Where the lines are

| Part | What it owns | Form |
|---|---|---|
| `locktable.Table` | Row locks, their queues, the reservations of speculative updates, and the lock transfer | A package |
| `rowcache.Cache` | The newest versions of recently used keys | A package |
| `intentSet` | The list of write intents, and the intent filter | A type |
| `ingester` | Ingesting and fetching SST sets, and the mutex that keeps GC out meanwhile | A type |
| `sideWriteBuffer` | The writes to an index under construction, their drain, and two mutexes | A type |

**The first three neither block nor lock.** They are data structures under the shard's one mutex, and the leader does all the waiting.
A mutex for each would have changed behaviour. The leader checks the locks and the intents and adds an intent in one step, and
the cache is correct only because an intent ends and its keys are invalidated in one step.

**A part is a package only if it needs none of the protocol's types.** The lock table needs a transaction's ID only as a comparable value, so that is
a type parameter. The other three need `Attempt`, `Writes` or the shard's records. To make them packages, we would have had to move those types
to a package below `shard`, and have every user import both or go through aliases. We did not try that.

**The commit protocol stays in `leader`**: latching, the prepare, its queries and the read lease. Each of those waits, proposes, or uses several parts at once.

## The locks

`machine` now has two mutexes of its own, and the package comment gives the order of all five. A method of `leader` may release the shard's
mutex only if it takes a context or its name ends in `Unlocking`. Methods of `leader` that ran without the mutex, or took it themselves, have moved to `machine` or `Host`.
No test enforces this convention.

## The cost

The split, its assertions and the longer comments added about 190 lines, after we had merged two writers of SSTs and two ways to serve a request at the leader.
We did not measure speed: the work of a request is meant to be the same.

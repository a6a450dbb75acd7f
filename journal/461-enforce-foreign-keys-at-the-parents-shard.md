# Enforce a foreign key at the shard of the parent's key, with a durable mark

Status: superseded in part: since [1790](1790-a-child-locks-its-parents-row.md), a child locks its parent's row, and not the mark.

A child and its parent usually lie on different shards. PostgreSQL keeps them consistent with a `FOR KEY SHARE` lock on the parent. Our row locks live in a leader's memory, and a failover can lose them,
so a commit has to check for itself. It must do so at every isolation level, and without making the children of one parent wait for each other or for updates of the parent's other columns.

Two races matter. A child commits after its parent was deleted: the child's commit can check that. Or a deletion commits after a child that its search did not see: that is the hard one, because the new child can be on any shard.

None of these options was timed. Each was dropped for a case that it gets wrong.

| Option | Why not |
|---|---|
| The child's commit checks the version of the parent's row | Any update of the parent fails it, and a row lock on the parent blocks it. It also does nothing about the second race. |
| The deletion validates its search on every shard, as SERIALIZABLE does | Without an index on the child, any write to that table fails the deletion, so it starves. |
| The parent's leader remembers in memory when each key was last referred to | A bounded cache must round up, and a new leader must assume the worst, so deletions fail for children that never existed, and can starve. |
| The commit checks that its lock was never lost | Every failover then fails all the transactions that hold such a lock, although hardly any of them has a conflict. |
| **The child's commit leaves a tombstone on the parent's shard** | Chosen. |

That tombstone is the key's *reference mark*. Its timestamp says when a commit last made a row refer to the key. A deletion searches for children at a fresh timestamp T, and its commit requires that the mark is no newer than T.
The child's commit requires that the key is present, in whatever version. Both checks are made by one shard, in the order of its log, so whichever commit comes second is refused. Its gateway does the statement's work again,
and only then reports a violation or runs a cascade. So READ COMMITTED sees no 40001.

A mark is a blind deletion, so any number of them can be in flight together. Garbage collection removes it like any tombstone, and so nothing grows. A search that is older than the GC safe point is refused for that reason.
Locks on the mark, shared and exclusive, make the two transactions wait for each other as they do in PostgreSQL. The switch `table.no-key-locks` removes them, and half of the simulation's seeds with foreign keys run that way.

The price is one more participant in a child's commit, unless the transaction has written the parent itself, or the two rows share a shard. A table without foreign keys pays a lookup in the schema for each statement and commit that writes it, and no call or log entry: the bounds of `test/cost` are unchanged.

## Adding a key

A key that is being validated treats violations as a unique index under construction treats duplicates: the write commits, and objects at a gate. So a key that then fails has neither refused a write nor deleted a row.

Our first design fenced out the older schema version and then scanned for orphans. **The model check found an orphan in it.** A deletion under the new version searches, and finds no child. A node that is one version behind then commits a child, without a mark.
The job fences and scans, and sees both rows. Then the deletion commits. So after the fence the job also has the shards refuse every search that is older than the fence (`ExpireSearches`).
`TestEachGuardOfAForeignKeyIsNeeded` has this counter-example, and one for each of the other eight guards.

A key in `CREATE TABLE` has nothing to scan, but a node that is one version behind does not know that the parent has a child. We first recorded the key's first version, and had a child's commit fence the parent's shard.
Transactional DDL then brought reservations, which do the same with less: the parent is *protected* for one version, in which deletions from it wait.

## Under faults

In 94 seeds of the simulation and two torture runs there was no orphan, and no two holders of an advisory lock ([raw results](../bench/results/foreign-keys-under-faults.txt)). Without the locks and the check of the mark, the first such seed has orphans.
One seed failed for another reason, which is fixed: an `ALTER TABLE` could be cancelled after its constraint had refused a write.

# After an accepted loss, no index is trusted until it is rebuilt

Status: current.

**How it showed.** After `--trust-disk` had given up a build's entries, queries still read the index, and missed rows ([651](651-indexes-after-an-accepted-loss.md)).

**The cause.** Nothing told the catalog. Any lost commit can part a row from its entry, so no one shard can say which indexes are affected.

**The fix.** The catalog counts losses, and each index records the count at which it got its id. A secondary index with a lower count is *suspect*. Writes maintain it, but the planner does not choose it,
and a write that needs it to check a unique value or a foreign key fails with XX002. `REINDEX` and `TRUNCATE` make new indexes, so nothing has to be cleared. A build that spans the loss is suspect too.

A replica that is about to go on by `--trust-disk` has the count raised first, by a job that needs no shard, and waits until every node has that version. It does so only on evidence:
it knows that it has lost data, if only the end of its log, and lacks a recovery quorum or is the only replica, or no log has an entry for which there is a receipt. The flag's usual use, a sound disk and a dead peer, leaves the indexes alone.

**What remains.** A loss without such evidence is not noticed, and a cluster of format version 2 cannot record one. A lost commit can still break a foreign key, or leave a duplicate that `REINDEX` then reports.
Primary indexes are not marked, so one that is routed by range can have lost part of its occupancy record; `check_index` counts those rows. No view lists the suspect indexes. [864](864-ranges-and-foreign-keys-after-a-loss.md) deals with the records and the foreign keys.

**The tests.** `TestIndexesAreNotTrustedAfterAnAcceptedLoss`, and for receipts `TestAShardThatHasLostEveryCopyOfAWriteStops`.

**The cost.** After such a loss every secondary index must be rebuilt, even a sound one. Until then queries scan, and tables with a unique index take no new values. The shard returns later, by up to a lease period if a node has just died.
Format version 3 gains a kind of job, and a field in the catalog's head and in an index.

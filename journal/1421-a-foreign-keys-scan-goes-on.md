# A foreign key's scan goes on after a restart

Status: current.

**How it showed.** The validation of a foreign key read the whole table again when its owner failed. If owners failed more often than one scan took, it never ended.

**Cause.** The job's record said only whether the whole scan was over.

**Fix.** It now lists, for each key, the ranges of hashes that have been scanned. They are hashes and not shards, so a split does not spoil them. Shards are taken in the order of their ranges, which join, so the list stays short.
A range needs no second scan. Its first came after the fence, and any later orphan comes with an objection at the gate, which outlasts an owner.

**Tests.** `TestAForeignKeysScanIsNotRepeatedAfterARestart`, `TestAForeignKeysScanGoesOnAfterARestart` and `TestHashRangesCoverOnlyWhatWasAdded`.

**Cost.** Up to one write to etcd for each shard and key, beside the scan. The record has a new field. An owner of the last release drops it, and scans everything.
The shards that were under way, eight at most, are scanned again from their start. `rows_done` counts only what the present owner has scanned.

# A backup's definitions fit its rows while a node is a version behind

Status: current.

**How it showed.** One node was kept at the old version during `ALTER TABLE t DROP CONSTRAINT positive, ADD added int`. Another accepted a row that violates the check.
The first then listed the check among the definitions, at a snapshot that has that row. Such a backup succeeds, and can never be restored. A new label, a wider type or a dropped `NOT NULL` would do the same,
and the values of a new column would be lost. The other way round, a node that was behind gave rows without a column that the definitions have. The check of [703](703-a-renamed-label-fails-a-backup.md) misses that if the node catches up before the `COPY` ends.

**Cause.** Two versions can be in use at once. A backup took the version of whichever node it asked for that of the snapshot.

**Fix.** `ledgerline.definitions` waits until its snapshot is past, and fails with 40001 if a later version has been published. A backup then tries again. It also waits until no node has an older lease.

**Test.** `TestDefinitionsFitTheRowsWhileANodeIsBehind`.

**Cost.** Two more reads of etcd for a backup. One that begins during a schema change waits for a lease period if a node has just failed. During a rolling upgrade, only a node with the new binary makes the check.

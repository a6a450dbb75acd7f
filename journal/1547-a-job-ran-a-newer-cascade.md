# A job in a block ran a newer cascade

Status: current. It completes [journal 1543](1543-a-query-ran-a-newer-cascade.md), and comes from an independent check of it. `4942465` has the bug too.

**How it showed.** A block deleted a parent, and another session added a foreign key with `ON DELETE CASCADE`. The block ran `CREATE INDEX`, inserted the parent again, and committed. The children were gone.
`REINDEX` and `ADD CHECK` did the same. In PostgreSQL the other's `ALTER TABLE` waits for the block, and the children stay.

**The cause.** A job first commits the block so far, and that commit ran the action. But the block went on.

**The fix.** Such a commit fails with 40001 if an action has written anything. Nothing of it is committed.

**The test.** `TestAJobInABlockRunsNoNewerAction`.

**The cost.** The block gets that error even if it would not have put the parent back, and loses its savepoints, as after any failure of that commit. Another try sees the key from its start.

**What held.** In about 40 other scripts of two sessions, no child of a parent that was put back was lost, unless the parent was deleted again under the key.
A block that deletes a parent for good still runs a newer cascade at its `COMMIT`, as if the key had come first. PostgreSQL would fail the `ALTER TABLE`, and keep the orphans.

# An index that lacks a write's entries proves nothing about the rows

Status: current.

**How it showed.** An independent check of [journal 1030](1030-start-a-build-again.md) and [journal 1031](1031-bound-the-wait-of-the-last-round.md) had a write leave out its entries, and then went on writing.

- The write had changed a row's unique value, so its old entry stayed. Another row took that value, and the build failed with 23505, naming two rows that never shared it.
- An `ALTER TABLE` added a unique constraint, and a foreign key to it. A row referred to one of the write's rows, and the statement failed with 23503, though the parent was there.

**Cause.** The index is wrong from that write on, but the checks went on trusting it. Their failure could overwrite the inconclusive one at the gate, or reach the job first.

**Fix.** An inconclusive objection is also kept under a key that no other objection overwrites. Before a job fails for a duplicate or an orphan, it reads that key at all its gates. If there is one, it fails with that, and so starts again.
A real violation is found by the next build.

**Tests.** `TestAStaleEntryDoesNotFailABuild` and `TestAMissingEntryDoesNotFailAForeignKey`. Both failed without the fix.

**Cost.** One read when a build fails for a duplicate or an orphan.

**Format.** The key is that of a rescan in the last round, which no write requests. An owner of the last release looks at the failure first, and removes the key with the gate. It can still report such a false violation.

# A cancelled ALTER TABLE started again

Status: current.

**How it showed.** `ledgerline.cancel_job` succeeded while an `ALTER TABLE` was being rolled back for an inconclusive failure. The statement then ran as a new job, and took effect.

**Cause.** To cancel a job that has failed only set a flag in its record. The gateway sees only the job's error, and submitted the statement again.

**Fix.** A cancellation replaces an inconclusive error. The client gets 57014. It costs nothing.

**Test.** `TestACancelledAlterTableDoesNotStartAgain`, which failed without the fix.

**Not changed.** The new job of an `ALTER TABLE` does not inherit the old one's pause or pace. A node of the last release cancels as before.

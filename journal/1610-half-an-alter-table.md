# Half an ALTER TABLE

Status: current.

**How it showed.** An independent check ran `BEGIN; UPDATE t ...` and then an `ALTER TABLE t` that needs a job and discards values.

- If the client or the gateway was lost during the job, `DROP secret, ADD UNIQUE (n)` left both the constraint and the column. A conversion left the old values readable in `former_column_2`.
- Beside a `CREATE INDEX`, the statement could commit the `UPDATE` without a WARNING, or fail and leave an empty `former_column_2`.
- A `bpchar` column got a false 22001, and an enum column a false 25001 with an empty `search_path`.

**The cause.** [820](820-a-migration-around-a-job.md) ran the statement as up to three changes, which only the session held together: add a column for the old values, run the job, and drop in a commit that is validated.

**The fix.** The statement is one job, as it was written, with the commit point that a transaction's DDL has. After its builds the job takes the table offline, and waits.
The session then closes the job's gate in a commit that fails if anyone has written the table since the block's read. If that fails or does not come, the job is rolled back.
No column is added and no statement is rewritten. The job's record has no new field, and the owner's steps have not changed.
The session also looks for a write before it commits anything, so that such a block usually gets a 40001 which it can retry.

**Tests.** Those of `test/change/discard_test.go`. Two older tests asserted the half state, a value in `former_column_2` and a conversion that stays after an error. They now assert that the table is as it was.

**The cost.**

- The table is scanned twice more before the job. With a volatile default, two of the scans now come while it is offline.
- Without its session the job is rolled back, where others go on. If the gateway has failed, the job first runs to its end, and can keep the table offline for a lease period.
  If it restarts during its check, that is one second longer for every 20,000 rows, and the job cannot be cancelled.
- A new constraint is enforced a moment before the table goes offline, so it can refuse a write and then be rolled back. It used to stay, though its statement had failed.
- A foreign key's action in that moment could not be undone, so a statement that also adds such a key gets 25001, with nothing committed.

The second and third are known bugs, with tests.

**Not chosen.** To refuse every such statement would fail everyday migrations that have no rival. For the owner to make the check, the job's record would need the block's reads, and so a new format version.

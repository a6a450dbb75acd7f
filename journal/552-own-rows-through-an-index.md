# A transaction's own rows are the same through any index

Status: current.

**How it showed.** `max` and `ORDER BY` differed between a unique index and the table. And after `ROLLBACK TO`, a row of the transaction's own was missing through an index that had been built meanwhile.

**Causes.** The planner took equality on a unique index to need no sort. But a transaction can see two rows with one unique value: one that was deleted after its snapshot and its own, or two that it wrote before the index existed.
And the overlay skipped a superseded version that the index could not hold, and never looked at it again.

**Fix.** Only a primary key is taken to need no sort. The overlay lists the versions that have no entry, and fails exactly the readers that see one.

**Test.** `TestOwnRowsAreTheSameThroughAnIndex`.

**Cost.** A read of one unique value with `ORDER BY` may sort its one row.

# A backfill overwrote a write to its new column

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

[1300](1300-writes-lost-between-a-blocks-commits.md) left two cases. We ran both here and on PostgreSQL 15. The row is `v = 2`, and the block begins with `ADD n int` and `CREATE INDEX`, which is a job.

| The block, before the write | Another sets | The block, after it | `v, n` here, before the fix | PostgreSQL |
|---|---|---|---|---|
| | `v = 77` | `SET n = v` | 77, 77 | 77, 2 |
| | `v = 77, n = 77` | `SET n = v` | 77, 77 | 77, 77 |
| | `n = 77` | `SET n = v` | 2, 2 | 2, 77 |
| copies `t` | `v = 77` | `SET n = copy.v` | 77, 2 | 77, 2 |
| copies `t` | `v = 77, n = 77` | `SET n = copy.v` | **77, 2** | 77, 77 |

**A write before the first read is no bug.** The job has committed the block so far, with a warning. The order is that part, the write, and the rest, which reads the write and overwrites it only if its SQL says so.
The third row differs from PostgreSQL, and needs that order: the writer has used a column of the first part. SCHEMA-CHANGES.md now says so.

**A write to the new column after the read is one.** No order gives the last row. The commit checked only old columns, so that a backfill would not fail beside every write.

**The fix.** If the block changes a new column in a row that is newer than its read, the commit reads the row as it was then. It fails if the column's value has changed since.
For a row that was not there, it fails if the column has a value and no default. Clients that do not name the column cause neither, unless they change a filled row's key.

**Test.** `TestABackfillKeepsWhatAnotherHasStoredInItsColumn`.

**The cost.** Such a block fails with 2D000, with its earlier part committed. It does so even if it has computed the value from the latest row, provided that an earlier statement read the table. Each such row is read once more. No format has changed.

**What stays open**. A row does not record which columns a write has named. `SET v = NULL, n = NULL` stores the same row as `SET v = NULL`, and an inserted value may be a default.
To fail on those is to fail the ordinary backfill beside ordinary traffic. A return to the column's initial value is also passed over, which spares ordinary backfills the second read.
The comparison goes back only to the block's last commit or job that stored rows in the table, since earlier values may be its own.

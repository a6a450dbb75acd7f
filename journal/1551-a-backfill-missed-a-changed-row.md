# A backfill from a copy missed a row whose key had changed

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n` and copied the table, and another changed a row's key. The backfill joined the copy, passed over that row and committed ([1404](1404-three-limits-of-taint-are-bugs.md)).

**The cause.** The commit compared only the rows that the block had written.

**The fix.** The transaction remembers which columns of a table its tainted statements have read. Its commit fails if another has changed one of those, in any row, since the block's first read.
A new primary key is stored as a deletion and an insert, so it also fails if one row has gone and another has come. The block's own commits are left out.
Updates of other columns, inserts alone and deletions alone do no harm. That is what the attempt in 1404 lacked.

**Tests.** `TestABackfillMissesNoRowThatNoLongerMatchesItsCopy` and `TestATaintedStatementMissesNoRow`.

**The cost.** A tainted update or deletion, in a table that its block has altered and read, now fails beside traffic that both inserts and deletes. It also fails beside an update of any column that it reads, even if it only computes from that column.
The error is 40001, or 2D000 after a job. The commit scans the table once, or twice if another has written it, and again for each of the block's earlier commits and jobs.
If more than 262,144 rows were written in one of those intervals, as by a fill, an insert or a deletion alone can fail it too. If the first read has aged beyond `--retention`, any insert or update gives 72000. No format has changed.

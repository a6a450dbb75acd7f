# A block committed into a table that had been renamed

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** An independent check renamed a table, archived it and dropped it. An insert that was open across the rename committed after the copy, and was lost. [2576](2576-a-commit-into-a-rotated-table.md) had mended that only where another table took the name.
A second check swapped a table for its copy while a block held one of its rows as a mutex. Another block locked the copy's row, both committed, and an increment was lost.

**The cause.** In PostgreSQL a rename waits for those blocks. Here it waits for nobody (A5), and a commit finds its table by id.

**The fix.** A transaction notes the name and the schema's name under which others knew each table that it writes or locks. Its commit gets 40001 if either has changed. The parent of a foreign key is not found by name, and does not count.
A view under the old name is no longer an exception, since no view can be written.

**Rejected.** To let the rename wait breaks A5. To fail the writer only if somebody has read the table since needs a timestamp of reads for each table, and under traffic somebody always has.

**Tests.** `TestAWriterDoesNotCommitIntoARenamedTable` and `TestARowLockDoesNotOutliveItsTable`.

**The cost.** Such a block used to commit. Until the rename returns, a node that is behind can still commit under the old name.

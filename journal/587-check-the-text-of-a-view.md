# Check that a view's stored text means what was written

Status: current.

**How it showed.** In a comparison with PostgreSQL, a view gave other values than its own query. `(a OR b) IN (false)` had become `a OR b IN (false)`. Other views were made and could never be read, and then stopped every `ALTER TABLE` of their tables.

**Cause.** A view is stored as text, which the parser's library prints from the tree. That printer leaves out parentheses around the operands of `IN`, `LIKE`, `IS NOT DISTINCT FROM`, `AT TIME ZONE`, subscripts and more. Materialized views and backups use the same text.

**Fix.** `Deparse` parses its text again and compares the trees. If they differ it puts every operand in parentheses, and compares again. If they still differ, the view gets `0A000`.

**Test.** `TestDeparseKeepsPrecedence`, and the end of `test/sql/testdata/portable/views`.

**Cost.** One more parse when a view is made or printed.

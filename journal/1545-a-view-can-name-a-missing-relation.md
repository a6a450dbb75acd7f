# A view can name a missing relation

Status: current. [2122](2122-known-bugs-by-kind.md) fixes it.

**How it showed.** `CREATE VIEW v AS SELECT 'nosuch'::regclass` succeeds, and a query of the view gets 42P01. PostgreSQL refuses the definition.

**The cause.** The name is looked up when the view is read. The definition only notes the names that exist.

**Why it stays.** To refuse it is a few lines in `touchNamed`, which would also have to know the names of the system catalogs. But a restore runs the same statement.
A cluster can have such a view already, and its restore would then stop with 42P01, where it now succeeds. A restore goes on after that error only if it has already left something out.
So a safe fix must change the restore too. We found this by reading, and tried no fix.

**The test.** `TestKnownBugAViewCanNameAMissingRelation`.

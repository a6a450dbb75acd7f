# Older constraints go by the corrected values

Status: current.

**How it showed.** After an upgrade, a unique index on `substring(s from '(a*)+b')` admitted `'b'` beside `'aab'`, though both now give `''` ([1120](1120-a-function-keeps-its-values.md)). A `CHECK` went by the former values too.

**The cause.** Both call the functions that they were made with. An index must, to find its entries again.

**The fix.** A `CHECK` has no entries, so writes and validations now evaluate it with the functions of the cluster's version.

Call a row *misplaced* if a unique index's key or predicate has another value for it now. While no row is, the index enforces the corrected values exactly. So a write that would misplace a row gets 55000, with a hint to `REINDEX`.
That alone is not enough: `'b'` is in its place, and the stored `'aab'` is not. So a write that takes a value also gets 55000 while the table has a misplaced row. A node scans for one until it has once found none.
It does so from version 5 on, when no node adds one any more. A transaction that wrote before a version corrected its index gets 40001 at its commit. `ON CONFLICT` gets 55000 if two rows may be equal only by the former values.

To refuse every write until `REINDEX` would have been simpler, but most patterns that can differ never do on real rows.

**The tests.** `TestAnOlderUniqueIndexAdmitsNoDuplicateOfACorrectedValue`, `TestOlderConstraintsRefuseOnlyWhatTheCorrectedValuesPutInDoubt` and `TestABlockCannotMisplaceARowAcrossAnUpgrade`.

**The cost.** Until `REINDEX`: those refusals, and a scan of the table in each node's first write after a start, which its other writes of new values wait for. They fail if their `statement_timeout` ends first ([1436](1436-a-search-outlasts-its-statement.md)).
Duplicates of the former values still get 23505. An update of a row that met a check only by the former values gets 23514.

**Its limits.** Duplicates that a table has already stay, and `REINDEX` reports them. Nodes learn of a version at different moments: see [1437](1437-a-commit-slipped-past-a-search.md).

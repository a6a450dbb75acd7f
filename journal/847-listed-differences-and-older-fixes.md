# The listed differences, and attempts on older fixes

Status: current.

We read SQL.md's differences from PostgreSQL for any that silently change data, and tried some fixes that nobody had.

- **`ON UPDATE` did nothing if a key only changed its form,** as from 1.5 to 1.50, so children kept the old form and `SET NULL` left them attached. The actions now run, as in PostgreSQL.
  That costs a comparison of the keys for each update of a parent with such an action. The test is the end of `test/sql/testdata/portable/foreign_keys`.
- **A bound with a leading zero, as in `\d{02}`, was taken for plain text.** It is now a bound (`TestGroupsOfARegexp`), and an older index on one is not read ([845](845-do-not-read-an-index-of-older-patterns.md)).
- **588 was incomplete.** A foreign key's search for children still read such an index, if it began with the key's columns, and could meet the entry of a deleted row. That was found by reading.
  It now asks what the planner asks (`TestASearchForChildrenReadsNoIndexThatMayNotMatchItsRows`).
- **586 held** for some twenty searches, writes and joins with NULLs and extreme values, on primary, unique and plain indexes that are routed by range.
- **Left as they are:** classes such as `\w` hold only ASCII, as in PostgreSQL's C locale, and to change that would take most indexes on a pattern out of use. Trailing blanks in a reference to a `char(n)` get an error.

The fixes of 750 to 771 and 791 were not attacked here.

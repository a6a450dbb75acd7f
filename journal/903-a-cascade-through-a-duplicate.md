# A cascade through a duplicate deleted another row's children

Status: current.

**How it showed.** One statement deleted a parent, and inserted a child of it under a key that another row had. The cascade removed the new row, and went on to the children of the other. There was no error. PostgreSQL gives 23505.

**The cause.** Unique keys were checked after the actions, and only for the rows that were left.

**The fix.** Before an action runs on a table that the statement has written, the keys of its writes so far are checked.

**Test.** The case on duplicates in `test/sql/testdata/portable/foreign_keys`, whose answers are PostgreSQL 15's.

**The cost.** One more request for locks before each such action, if those writes have taken keys: in an update of keys that cascades within one table, or through two foreign keys of one child.

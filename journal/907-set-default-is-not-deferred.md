# The check after SET DEFAULT was deferred

Status: current.

**How it showed.** Under a deferred key, a parent was deleted whose key was its children's default. The statement succeeded, and only the `COMMIT` failed. PostgreSQL fails the statement.

**The cause.** That check shared its code, and its condition, with `NO ACTION`.

**The fix.** It runs at the end of the statement whether or not the key is deferred.

**Test.** The case on `SET DEFAULT` at the end of `test/sql/testdata/portable/foreign_keys`, whose answers are PostgreSQL 15's.

**The cost.** One more search in such a statement, as with an immediate key.

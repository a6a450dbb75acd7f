# Of two conflicting options of a role, the last one won

Status: current.

**How it showed.** In an independent check, `CREATE USER a NOSUPERUSER SUPERUSER` made a superuser. PostgreSQL gives 42601.

**The cause.** Each option overwrote an earlier one of its kind.

**The fix.** An option that comes twice gets 42601.

**Test.** `TestARoleWithConflictingOptionsIsRefused`.

**The cost.** None.

# A `DROP` that named a view or a sequence twice failed

Status: current.

**How it showed.** `DROP VIEW w, w` got 42P01, since the second name was looked up after the first had been dropped. PostgreSQL accepts it.

**The fix.** A repeated name is passed over, as for tables and indexes.

**Test.** `TestADropMayNameAnObjectTwice`.

**The cost.** None.

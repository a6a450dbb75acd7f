# FOR UPDATE returned a row that its own list had written

Status: superseded by [4200](4200-work-in-the-order-of-postgresql.md).
Subject: Functions and triggers (bug).

**Found by** an independent check ([3404](3404-corners-that-are-left.md)). `SELECT bump(id) FROM t FOR UPDATE` returned the rows that `bump` updates.

**The cause.** PostgreSQL computes the list before it locks, and then skips a row that its own command has changed. We lock first, and did not look again.

**The fix.** If the list may call a volatile routine, it looks after each row whether one has written that row in a locked table. Other plans are as before.

**Rejected.** To compute the list before the lock would run the function for rows that `SKIP LOCKED` passes over, and again at each recheck.

**The cost.** Under a `LIMIT`, such a query locks its rows one at a time. As in PostgreSQL, a skipped row does not count towards the limit, so a function that writes every row runs for them all. Put the lock and the limit in a subquery.

**Left open.** `EXISTS` computes no list. PostgreSQL does if the subquery locks. We found that by comparing 190 queries, and have tried no fix.

**The tests** are `TestForUpdateSkipsARowThatItsListHasWritten` and, for `EXISTS`, `TestKnownBugSomeCornersDifferFromPostgres`.

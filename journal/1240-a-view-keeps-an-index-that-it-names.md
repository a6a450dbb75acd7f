# A view keeps an index that it names

Status: current.

**How it showed.** `DROP INDEX`, alone in its transaction, dropped an index that a view named as `'by_seat'::regclass`. The view then failed.

**The cause.** Such a drop is a job, and only DDL in a private schema looked at the literals of views ([821](821-a-view-keeps-what-its-literals-name.md)).

**The fix.** The gateway looks at them before it submits the job, and refuses with 2BP01. A view that is made after that check names a missing relation, as it may anyway.

**Test.** The last case of `test/sql/testdata/portable/views`, whose answers are PostgreSQL 15's.

**The cost.** `DROP INDEX` parses the views that have such literals. With `ledgerline.detach` it is refused even with `CASCADE`, as for a foreign key, since a job drops nothing else.

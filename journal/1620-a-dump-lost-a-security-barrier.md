# A dump lost a security barrier

Status: current.

**How it showed.** An independent check dumped a `security_barrier` view with `pg_dump`, and loaded it. Its reader then got a hidden row's value in an error.

**The cause.** `pg_class.reloptions` was always NULL, and `pg_dump` writes a view's `WITH` clause from it. The test that compared `reloptions` after a load compared NULL with NULL.

**The fix.** Such a view has `{security_barrier=true}` there. Views take no other option.

**Test.** `TestADumpKeepsASecurityBarrier`, which loads the dump into PostgreSQL too.

**The cost.** None. A dump that was made before the fix lacks the option: define those views again after loading it.

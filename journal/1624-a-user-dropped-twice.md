# DROP USER with one name twice stopped half way

Status: current.

**How it showed.** `DROP USER a, a` got 40003, and dropped the user. PostgreSQL gives 42704, and drops nothing.

**The cause.** Each role's change is a job. They were tried beforehand, but each by itself.

**The fix.** Each is tried on top of those before it. That also covers a `GRANT` to several roles that passes the limit on privileges only in sum.

**Test.** `TestDroppingAUserTwiceDropsNothing`.

**The cost.** None.

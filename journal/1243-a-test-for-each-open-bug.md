# A test for each open wrong answer and error

Status: current.

Each entry in the first two sections of KNOWN-BUGS.md now has a test that is expected to fail. `TestTheReadmeNamesEveryKnownBug` fails if the README's known issues leave one out.
Three entries were fixed instead ([1240](1240-a-view-keeps-an-index-that-it-names.md), [1241](1241-a-portal-in-a-failed-block.md), [1242](1242-ddl-obeys-lock-timeout.md)). No fix was tried for the others.

- **Indexes after a loss.** A lone node's shard goes back to just before a build, and its etcd does not. The switch `replica.keep-epoch` makes the copy pass for current however slow the machine is.
- **`substring(x SIMILAR p ESCAPE e)`** turned out to have a wrong answer too. The only form with three arguments takes integers, so `'2'` and `'3'` are read as a position and a length, where PostgreSQL prefers its form of three strings. The fix is to add that form.
- **The index of format version 2 with a cast** is made by hand in the planner's test, since the present binder cannot produce it.
- **`pg_dump`** is not run. Its tests send statements like those on which it fails.

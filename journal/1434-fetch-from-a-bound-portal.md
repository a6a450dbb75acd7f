# `FETCH` finds a portal that Bind has made

Status: current.

**How it showed.** `FETCH p` got 34000 for a portal that a Bind message had made ([752](752-trying-to-break-the-fixes-for-locks-and-portals.md)). In PostgreSQL, cursors and portals are one thing.

**The cause.** `FETCH`, `MOVE` and `CLOSE` looked only for what `DECLARE` had made.

**The fix.** A query's portal is opened before any other statement runs, so for the length of a `FETCH` it serves as a cursor without `SCROLL`. It counts its rows, so Execute and `FETCH` can take turns.

**The test.** `TestFetchFindsABoundPortal`.

**The cost.** None. A portal of a write or a utility statement that has not run gets 0A000.

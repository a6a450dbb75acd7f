# A cursor that has failed stays failed

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check let a `FETCH` of a cursor `WITH HOLD` time out. The next one succeeded, about 5,000 rows further on, since a driver drops the rows of a statement that fails. A `SCROLL` cursor did the same after `ROLLBACK TO`.

An error closed a cursor only if its operators were still running. The reason to stop it is another: the client no longer knows its position.
Now any error while it moves, or while its rest is computed, frees its rows and leaves it failed. As in PostgreSQL, `FETCH` then gets 55000, `CLOSE` works, and a commit does not hold it.
To put the position back would have served cursors that keep their rows, but not a client that had taken some of them.

A function's `EXECUTE 'FETCH ...' INTO` stopped its `FETCH` with an internal error value once it had its row, which closed the cursor. It now lets the `FETCH` end.

Tests: `TestACursorGivesNoRowsAfterAFetchThatWasCancelled`, and the script `test/sql/testdata/portable/cursors`.

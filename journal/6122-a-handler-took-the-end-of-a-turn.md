# A trigger's handler took the end of a job's turn for an error

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. A job ends a turn that waits for a lock with a `lock_timeout` of a second. A trigger's `WHEN OTHERS` caught that 55P03, so its total missed rows that were deleted.

A code of its own for that timeout would have left the rest of the kind: a deadlock or a `NOWAIT` against the job's other tasks, and memory or limits that depend on a batch's size.
So in a batch a handler gets only an error that would come again. Any other repeats the batch, which is as if the statement had run later. `TestNoHandlerTakesTheEndOfATurnForAnError` is the test.

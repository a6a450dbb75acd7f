# Nothing that can fail follows a statement's commit

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check sent `INSERT ... RETURNING` with a limit of one row, as asyncpg's `fetchval` does. It committed, and then got 53200, which says that nothing was written.

The statement committed as it ran, and its portal was then charged for staying suspended. But Sync was known to come next, and would have closed it. Such a portal now ends with its statement, uncharged.

Reading all that lay between a statement's own commit and its answer gave three more:

- The block's end confirmed its `LOCK TABLE` again, which can fail, though we could not make it. A block whose statement has committed a change now confirms nothing: the shards have checked its locks.
- A cursor `WITH HOLD` that a function had declared was computed after the commit. It is now computed before.
- `COPY (INSERT ... RETURNING) TO STDOUT` with an `ENCODING` could meet a character that has none. It now commits after its rows. The cost is that the node does not retry it.

We did not turn every late error into 40003, which would have been true but would leave the client to find out what the node knows.

Tests: `TestAWriteWithARowLimitNeedsNoMemoryAfterItsCommit`, `TestWhatCanFailComesBeforeAStatementsCommit`, and `TestAWriteThatIsCancelledAtAnyStepIsStoredOnlyIfItSaysSo`, which cancels eight kinds of write, sent in five ways, at six points.

# The last statement of an open pipeline runs

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check sent `BEGIN`, `UPDATE` and `COMMIT` without Sync. The `COMMIT` did not run until more arrived, and the row stayed locked.

Every Execute waited for the next message, to learn whether it may commit as it runs. Now only one outside a block does, and for at most a second.
It then runs as a statement that others may follow. The cost is that the node does not retry a statement whose Sync comes over a second late.
Not to wait at all would have done that whenever the two messages came in different packets.

Test: `TestTheLastStatementOfAnOpenPipelineRuns`.

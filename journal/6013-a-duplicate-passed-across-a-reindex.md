# A duplicate passed its statement across a `REINDEX`

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

An independent check had an `INSERT` wait for a rival's unique value while the index was rebuilt. The rival committed, and the `INSERT` succeeded. The commit would still have refused the row,
but a block that deleted its claim again did its work twice, and a handler for 23505 was passed by.

The rule is in [6012](6012-an-absent-key-counts-only-in-a-live-index.md). The test is `TestACheckLooksAgainIfItsIndexWasReplaced`.

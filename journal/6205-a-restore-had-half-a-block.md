# A restore had a block's rows without its DDL

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check restored to the commit of a migration. The row that recorded it was there, but not its index or its `REVOKE`, and the restore reported success.

Rows are dated at the commit point, and former definitions at the install. `PartialCommits` listed that gap only for a table whose stored rows were replaced. Now each `Former` has the time of its job's reservation, and the gap of every block with a commit point is refused, with the moments on either side.

To date the definitions at the commit point would restore that moment too. But the owner does not learn the commit's timestamp when the gateway is lost, and a table that the block makes has no definition yet. Gaps from before the upgrade stay unknown.

The test is `TestARestoreHasNoBlocksRowsWithoutItsDDL`.

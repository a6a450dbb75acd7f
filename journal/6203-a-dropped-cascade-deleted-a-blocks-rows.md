# A dropped cascade deleted a block's rows

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a block insert a child and then drop its `ON DELETE CASCADE` key. A deletion of the parent, which had waited for the block, deleted the child.

The DDL took no lock since it came last, and no comparison looked at foreign keys. The fix is [6201](6201-rows-and-ddl-in-either-order.md), and the test `TestAWaitingWriterMeetsABlocksRowsAndItsDDL`.

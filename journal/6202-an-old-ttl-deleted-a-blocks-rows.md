# An old ttl deleted a block's rows

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a block lengthen a table's `ttl` and then make its rows older. An expiry that was waiting for one row went on at the commit point, and deleted 199 of 200.

`Redefines` did not compare `Table.Expiry`, so the table stayed online between the rows and the install. Now it is offline for that time: [6201](6201-rows-and-ddl-in-either-order.md). The test is `TestABlocksRowsAreNotSeenBeforeItsDDL`.

# A block's rows and its DDL act together, in either order

Status: current.
Subject: Migrations and DDL in blocks.

A block's rows commit on the shards one schema version before its DDL is installed. Whoever got those rows in between went on under the old definitions
([6202](6202-an-old-ttl-deleted-a-blocks-rows.md), [6203](6203-a-dropped-cascade-deleted-a-blocks-rows.md), [6204](6204-a-waiting-writer-missed-a-trigger.md)). It took rows first and DDL last, since only work on rows that followed DDL took the due locks.

## The rule

Unless the DDL is [harmless](6200-list-what-is-harmless.md):

1. It takes its lock at once on a table whose rows the block has written or locked, or has read if it has written anything (`lockRedefined`). To count every read would lock for a tool that only looks before it alters. The parent of a dropped foreign key counts as changed.
2. Every table in which the block has written or locked rows is offline from before the commit until every node has the DDL (`Withheld`). So the rows are no longer seen before the block's new columns and constraints either.
3. A statement that is granted a lock in such a table waits until that is online (`awaitWithheld`). Functions, and the statements of triggers, are looked up as they are called, so it then meets the new ones.
   A write also starts again if the block has altered one of its relations without using that, and so without its lock (`checkInstalled`).

## Options

| Option | Verdict |
|---|---|
| A longer list of changes that withhold | A waiter has its plan already. In an earlier trial 6 of 11 cases were right, and 9 with the lock. |
| Start the waiter again, with no lock | It would spare the deadlock. But an insert between the DDL and the commit waits for no row, and would miss both the backfill and the trigger. |
| Start every waiter again in step 3 | `SELECT ... FOR UPDATE` may have sent rows, and would get 40001 where PostgreSQL goes on. To wait is enough, since the lock covers what a plan has copied. |
| Make the block mixed, and take all due locks | An index on another table would then block writers. Above `READ COMMITTED` it would also scan the table and fail for writes that PostgreSQL allows. |

Dropped, truncated and filled tables are offline themselves, and temporary ones are nobody else's. So those changes withhold nothing: to move rows from a staging table into a busy one must not interrupt the busy one.

A review found that a deferred foreign key could make the commit wait for a parent while the child was offline, in a deadlock that no search sees. So a block that withholds tables runs its deferred checks first (`TestABlockWaitsForADeferredParentBeforeItsTablesGoOffline`).

## Cost

Writers of the table wait from the DDL to its install. One that already waits for the block's rows deadlocks with it, as in PostgreSQL. A block with rows and harmful DDL takes two more schema versions, during which its tables are offline: milliseconds, or a lease period if a node fails just then.

## What is left

A waiter whose node is so slow that it learns of its lock only after the install does not know that it has waited. It keeps its plan for a relation that the block has altered and not used.

`TestAWaitingWriterMeetsABlocksRowsAndItsDDL` crosses thirteen changes with written and locked rows and both orders, against PostgreSQL. `TestABlocksRowsAreNotSeenBeforeItsDDL` and `TestHarmlessDDLAfterWorkOnRowsKeepsNoWriterOut` guard the two sides.

# A waiting writer missed a block's trigger

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a block backfill a derived column and then add the trigger that keeps it. An update that had waited for the row fired none, and the column stayed wrong. Such a waiter also fired a dropped trigger, stored a replaced default, and ran a function's old body.

The DDL took no lock since it came last, and the waiter had its plan. The fix is [6201](6201-rows-and-ddl-in-either-order.md), and the test `TestAWaitingWriterMeetsABlocksRowsAndItsDDL`.

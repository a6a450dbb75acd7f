# A write arrived under its schema's later name, or with a later label

Status: current.
Subject: The change feed (bug).

An independent check wrote two tables and then exchanged their schemas' names. Only a change to the table's own record ended an era of its writes.
The comparison is now of all that a transcript stores to name a row: the table, its schema and its enums.

The tests are `TestAWriteHasTheSchemaOfItsMoment` and `TestABlockArrivesWholeAndAsItWasWritten`.

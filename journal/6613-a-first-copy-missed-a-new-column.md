# A first copy missed a new column's values

Status: current.
Subject: The change feed (bug).

An independent check made slots while `ADD x serial` ended. One began after the updates that carry the column, and its copy was planned without it.
A change gets its time before its version is published. The making of a slot now waits, as a reader does, for the DDL that is committing, until every node has it.
That costs a new slot a lease period if a node has just died during DDL.

The test is `TestAFirstCopyHasTheColumnsThatItsSlotHasPassed`.

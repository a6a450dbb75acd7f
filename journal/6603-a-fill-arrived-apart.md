# A fill reached the feed late, under a later definition, or without its truncation

Status: current.
Subject: The change feed (bug).

An independent check saw a block with a fill arrive as two transactions, under the name and columns that the table got afterwards, and after `SET LOGGED` with no truncation.
The feed learned of the rows from the catalog's history, at the install. A reading of the code also found that a table which was made, filled and dropped in one block sent nothing.

The commit's transcript now has a `Load`. The rule is in [6600](6600-size-changes-no-answer.md). The tests are `TestABlockArrivesWholeAndAsItWasWritten` and `TestEachSpilledRowHasPostgresMessages`.

# A fill checked a deferred foreign key in the middle of its statement

Status: current.
Subject: The storage engine and bulk loads (bug).

An independent check got 23503 from a `COPY` whose rows refer to later ones. The spill ran the checks that precede a rewrite, on both sides of each deferred key.
All children of a table that has only the block's rows are the block's too, so the commit can check them: the buffered ones as always, and the spilled ones by a validation.
Checking only the removed keys would not do, since the fill may bring one back.

The rule is in [6600](6600-size-changes-no-answer.md). The test is `TestSizeChangesNoAnswer`.

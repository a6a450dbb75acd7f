# An open insert kept a replaced default

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check replaced a default beside an open insert, and updated all rows to the new one. The insert then committed with the old one ([2833](2833-a-backfill-missed-an-open-insert.md)). During an upgrade, a row that lacked a volatile default got the later one, or NULL ([2832](2832-an-open-insert-missed-a-volatile-default.md)).

The commit now compares each default under which the transaction has written with the present one. If a constant has been replaced, an inserted row that has its value gives 40001. For any other default every inserted row does, since a row does not say where its values came from. A change of type does not count, nor does one from a sequence to a sequence, which may be a rename.

During an upgrade the catalog cannot mark a later default, since old nodes would drop the field. But it takes two revisions of a table to add a column and replace its default, so a row that lacks the column fails after any two.

The cost is a 40001 also where no backfill follows, or where the client gave the value itself. A dropped default fails nobody: migration tools add a column with one and drop it at once.

Tests: `TestAnOpenInsertDoesNotCommitAReplacedDefault` and `TestABlockLosesNoWriteDuringAnUpgrade`.

# A new column broke a view with a row argument

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check. After `ALTER TABLE users ADD email text`, every read of a view with `full_name(users)` gave 22P02, and so did `REFRESH`.

**The cause.** A view reads a changed table under an alias with the old columns. [737](737-a-whole-row-in-a-view.md) made a row as JSON ignore that alias. A row as a function's argument was built by other code, which did not.

**The fix.** Both get their fields from `Relation.asValue`. That also ends [3502](3502-an-outer-join-skipped-a-users-to-json.md).

**Test.** `TestAViewPassesARowWithItsPresentColumns`.

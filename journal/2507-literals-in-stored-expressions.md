# Literals in WHEN, RETURN and defaults keep their meaning

Status: current.
Subject: Functions and triggers (bug).

An independent check found that a trigger's `WHEN`, a `RETURN` body and a parameter's default read their literals anew at each use.
A time meant another instant for a client in Tokyo, a renamed enum label fired the trigger for the wrong rows, and `nextval('s')` drew from a later sequence of that name.

They are stored as text, like views, but lacked the views' care. Times are now stored with their zone. To rename such a label or sequence gets 0A000, as it does for a function that they call, and to drop the sequence 2BP01.
To rewrite the text on a rename would need the type of each literal, which it does not have. A column's own sequence can still be dropped or moved with its table.

Tests: `TestNoRenameChangesWhatAStoredExpressionMeans`, and the script `test/sql/testdata/portable/function_scopes`.

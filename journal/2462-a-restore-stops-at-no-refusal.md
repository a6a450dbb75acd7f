# A restore stops at no refusal

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. One default named a sequence that was gone. The backup verified, and each restore ended with 42P01 before any row.

**The cause.** A restore went on only after a list of failures, to which each earlier bug had added one.

**The fix** turns the list around. Only an error about the cluster or the user stops a restore, since it would hit the next statement too. Any other is recorded, and named at the end.

- A refused `CREATE TABLE` is taken apart by its lines. Trials that are rolled back find the best substitute for each: a column without its default, or as text; a key without its routing; no constraint. What is owed is tried after the rows.
- A text about several objects, such as a `GRANT`, is run for each by itself. A statement that lacked a name gets another try at the end.
- What is owed is kept in a table beside the marker, so an interruption loses none of it.

To print defaults and constraints as statements of their own would be simpler, but does nothing for the backups that exist, and costs each restore a job for each.

**Wrong guesses.** We read the notes before the indexes and foreign keys had added theirs. And a resumed run took a table's primary key for granted, although it may have been made without.

**The test** is `TestAPartOfATableThatCannotBeMadeCostsNothingElse`.

# A serializable block failed for a table that it had undone

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a `SERIALIZABLE` block made a table under a savepoint, read it, and rolled back to the savepoint. Its commit got 40001 every time. So it did after an undone rewrite.

**The cause.** The commit took a read from an index that no schema had for one from a table that another had dropped.

**The fix.** A read notes where others had the table's rows. If nowhere, it needs no validation. If it was from a copy that has been undone, the whole original counts as read, since its lock has gone and the client remembers what it saw.

**Test.** `TestASerializableBlockCommitsAfterReadingATableThatItHasUndone`.

**The cost.** None for other blocks.

# A fill escaped a foreign key that was made immediate

Status: current.
Subject: Foreign keys and constraints (bug).

An independent check of [6600](6600-size-changes-no-answer.md) found this by reading, before any release had it. A block filled a child with orphans under a deferred key, and then ran `ALTER CONSTRAINT ... NOT DEFERRABLE`.
The commit validated only the keys that were deferred by then, so the orphans committed. It now also validates each key that was deferred at a spill.

The same check found the reverse: a key that the block added after its fill, as deferred and `NOT VALID`, was applied to the earlier rows. Such a key is now left out, unless a later spill has deferred it.

The tests are cases of `TestSizeChangesNoAnswer`.

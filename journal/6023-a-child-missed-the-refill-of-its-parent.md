# A child missed the refill of its parent

Status: current.
Subject: The storage engine and bulk loads (bug).

**Found by** an independent check of [6600](6600-size-changes-no-answer.md). Others emptied a parent's table and filled it with enough rows to spill. An older `REPEATABLE READ` block then inserted a child. It got 23503 for a parent that it could read, or was attached to a new row under the old key. After a small refill it gets 40001.

**The cause.** The check asks the present index when a key last changed. A spill gives the table new indexes, which have no tombstones, and whose rows seem as old as the index.

**The fix.** If the snapshot lies in a precursor, the check looks the keys up there. A table spills only when it is empty, so a key that is found has been removed since, and the block gets 40001.

The checker's guess was that the search for parents should be redirected like other scans. But it must go on reading the present, where it takes its locks.

**Cost.** A precursor has only its primary index. So a key to another unique column gets 40001 for any value, even a new one.

**What is left.** A reading of the code found that the old answers return once the precursor is forgotten, after an `ALTER TABLE` or nine refills. To refuse every snapshot that is older than the parent's index would close that, but also fail the children of a new or rewritten table.

**The test** is `TestAnOlderSnapshotsChildMeetsARefilledParent`.

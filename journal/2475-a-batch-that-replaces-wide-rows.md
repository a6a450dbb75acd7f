# A batch that replaced wide rows could never be applied

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. After 1,900 deletions of rows of 50 KB, every restore ended with 54000. `import --follow` stuck likewise, with 53200, on updates that left large values unchanged.

**The cause.** A batch was bounded by the size of its messages, which says nothing of the rows that they replace.

**The fix.** A batch that is too large is halved. A restore commits that decision in place of the batch, so every later run halves it too. An import can go on from any position, and only lowers its limit.

**The tests** are `TestDeletionsOfWideRowsAreReplayed` and `TestAnImportFollowsUpdatesOfWideRows`.

# An earlier backup of a system type or a narrowed identity could not be restored

Status: current.

**How it showed.** Journals 1641 and 1642 corrected new backups. Those that `4942465` had reported as done still stopped their restore.

**The cause.** Their statements are stored as text, and no release accepts them.

**The fix.** The restore makes the same corrections as a new backup does: a column of a system type becomes `text`, and an identity's sequence is widened to hold its start and limits.
A `setval` beyond the sequence's limits leaves it used up.

**Tests.** `TestAnEarlierBackupOfARegclassColumnIsRestored`, `TestAnEarlierBackupOfAWiderIdentityIsRestored`, `TestAnEarlierBackupOfAnIdentityBeyondItsLimitIsRestored`.

**The cost.** None.

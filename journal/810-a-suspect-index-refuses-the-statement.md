# A suspect index refuses the statement, and not only the commit

Status: current.

**How it showed.** After an accepted loss ([780](780-distrust-indexes-after-an-accepted-loss.md)), a block inserted a duplicate of a unique value whose entry was lost, and deleted that row again.
The delete cascaded to the children of the row that really had the value, and the block committed. And `ADD FOREIGN KEY` to such an index did not end.

**The cause.** A statement's check of a unique value still trusted the index. Only the commit refused, and by then there was no new value. The job took the refusal of its scan for a passing error.

**The fix.** The statement fails with XX002, and so does the job.

**The test.** `TestIndexesAreNotTrustedAfterAnAcceptedLoss`. The fix has no cost.

# After a loss, no occupancy record is trusted, and no foreign key counts as proven

Status: current.

**How it showed.** [780](780-distrust-indexes-after-an-accepted-loss.md) left both open. A primary key that is routed by range could lose part of its occupancy record, and scans then missed rows that were there.
A child could lose its parent, while `pg_constraint` called the key valid, `VALIDATE CONSTRAINT` checked nothing, and a backup could not be restored.

**The cause.** Only secondary indexes were marked.

**The fix.** A scan does not use the record of an index that is older than the last loss. A foreign key records the count of losses at which it was added or validated.
With a lower count it is shown and backed up as `NOT VALID`, and `VALIDATE CONSTRAINT` scans the table. It goes on refusing writes, as any such key does.

**The tests.** `TestRangesAndForeignKeysAreNotTrustedAfterAnAcceptedLoss` and `TestAKeyIsUnprovenAfterALoss`.

**The cost.** Scans by such a primary key ask every shard until the table is truncated or made again. A foreign key has a new JSON field, which is absent until there has been a loss. An older node may drop it, which errs on the safe side.

**What cannot be done.** The lost parent is gone, so only the operator can decide what becomes of its children.

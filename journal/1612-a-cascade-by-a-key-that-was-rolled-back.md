# A key that was rolled back had deleted a row

Status: current. It was found by an independent check of [1610](1610-half-an-alter-table.md), and is in no release.

**How it showed.** A block wrote `t`, and ran `ALTER TABLE t DROP secret, ADD FOREIGN KEY (n) REFERENCES a, ADD FOREIGN KEY (id) REFERENCES b ON DELETE CASCADE NOT VALID`.
Just before the table went offline, another client deleted a row of `b`. That deleted a row of `t`, which failed the job. So the row was lost to a key that never came to exist.

**The cause.** 1610 refused an action only on a key that the statement validates. But all of a statement's new keys share one gate, and take effect when it closes.

**The fix.** If the statement validates any new key, an action on one that is `NOT VALID` gets 25001 too, with nothing committed. Otherwise there is no such gate, and the key waits for the job's end.

**Test.** `TestADiscardingAlterThatFailsHasRunNoAction`.

**The cost.** Such a statement must be split in two.

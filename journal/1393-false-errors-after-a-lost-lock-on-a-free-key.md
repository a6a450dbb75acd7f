# A lost lock on a free key still gave false errors

Status: current. It completes [journal 1390](1390-a-false-error-after-a-lost-lock.md).

**How it showed.** In an independent check, a block inserted a unique value with `ON CONFLICT DO NOTHING`. The leader failed, and another inserted the same value in the same way.
The block's next statement then got 23505 or 21000 in place of 40001. A primary key gave 23514.

**The cause.** Journal 1390 compares the versions of locked rows, and a free key has none. Nor did a block learn that it had lost such a lock, since its commit does not need it.

**The fix.** A block remembers the shards on which it has locked free keys. Its later requests there carry a tenure, so that the leader reports a loss. That by itself fails nothing, and no message has changed.
Before a block that has lost any lock reports an error about data, it looks up the keys and unique values that its earlier statements took. If another's row has one, the error is 40001.

**The tests.** `TestALostLockOnAFreeKeyGivesNoFalseError`, whose four cases gave false errors without the fix, and `TestALostLockOnAFreeKeyAloneFailsNothing`.

**The cost.** Such an error costs a block one request to each shard on which it has inserted, and is 57P03 if one of those is down. After a loss, the keys count towards the bound of journal 1390. So a block that inserts many rows, and catches many errors with savepoints, can get 40001 after a failover although it has no rival.

**Not changed.** A statement that succeeds compares nothing. So a block that has lost a lock can read its own row beside a rival's, even with the same unique value. It cannot commit both. [Journal 1394](1394-impossible-rows-after-a-lost-lock.md) has since fixed that.

# A lost lock gave false errors of every kind that depends on rows

Status: current. It completes [journal 1380](1380-a-false-duplicate-after-a-lost-lock.md).

**How it showed.** A transaction got 23505 or 23503 where it should have got 40001. Tests then gave 23514 and 22012 in the same way, and 23505 at the `COMMIT` of a block whose only write had `ON CONFLICT DO NOTHING`.

**The cause.** A transaction loses a row's lock, and another changes that row and some others. The first then puts its own version of the row together with those others. No order of the two gives that state.
Its commit would be refused, but an error ends it before that. Journal 1380 looked only at the locks of the failing statement, and only if that had met a newer version through a lock.

**The fix.** Before a statement, `SET CONSTRAINTS` or a commit reports an error of class 21, 22 or 23, the transaction compares the versions of all the rows that it has replaced or locked. If one has changed, the error is 40001.
A block first asks each shard whether it still has its locks, with a request for no lock, which earlier releases answer too. If it has, no row is read.

Locks on free keys leave no version to compare, and can mislead in three ways.

- An upsert's statement still takes its locks again before it fails, as in journal 1380.
- A block's commit gets 40001 for a duplicate in an index in which `ON CONFLICT` has looked, as it did for a primary key.
- A block that removes a key which it had inserted itself, and finds children, gets 40001 if another's row has that key. Only cascades checked that.

**The tests.** `TestALostLockGivesNoFalseViolation` has ten cases, and `TestAStatementThatLostALockViolatesNoForeignKey` four. All fail without the fix. `TestABlockCatchesViolationsInLinearTime` checks the bound below.

**The cost.** Such an error costs a block one request to each shard on which it has row locks, and an autocommit statement a read of the rows that it has locked. If one of those shards is down, the error is 57P03.
A block that has lost a lock reads all its rows for each error. Once it has read 262,144 in that way, its next error is 40001, although it may have no rival.
Blocks are not told of lost locks before format version 3, so there only the last three rules apply to them.

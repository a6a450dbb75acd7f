# A commit confirms its row locks

Status: current. It replaces the rule that only the rows under a lock are checked at the commit.

**How it showed.** Two transactions locked a show with `FOR UPDATE`, saw that its one seat was free, and booked it. The shard's leader was killed in between, and both committed.
A pause of the first one's node did the same, and so did a clean restart of a leader that held more than 16,384 locks.

**The cause.** Locks are in the leader's memory, and the commit checked only that the locked row was unchanged. That protects the row, but not what the client has used the lock for.
Reading the code showed two more ways to the same result. A new holder did not wait for a prepared attempt that had only checked the row. And it did not wait for such a commit's
timestamp to pass, so its next snapshot could lie below it.

**The fix.** A transaction has all its locks on a shard or loses all. Once it has been granted one, each later request for locks and its prepare say so, and a leader that does not have them
refuses the prepare. A transaction that wrote nothing asks each shard at its `COMMIT`. The error is 40001. A lock on a free key or a unique value needs no confirming, since the commit finds out whether
it is still free, so a load does not fail with a leader. A row's next holder waits for a proposed check as for a write, and then for its timestamp.

At first that was all, and the independent check then saw 40001 on rows that had only one writer: every election failed every open holder. So a new leader remembers its first 8,192 grants, and *vouches* for a lost lock
if the transaction had it in the term just before and nobody else has had it since. A leader that breaks the lock of a silent gateway first raises a watermark in the log, below which its successor vouches for nobody.

A transfer is now bounded by 8 MB of keys, about half a million locks, and keeps the sharers of a foreign key's parent, which used to keep nobody out afterwards.
A commit that writes nothing also checks the lease of its session's advisory locks.

**Tests.** `TestATransactionThatHasLostARowLockCannotCommit`, `TestAnElectionAloneFailsNoLockHolder`, `TestTheNextLeaderDoesNotVouchForALockThatWasBroken`,
`TestTheNextHolderOfARowWaitsForAPreparedCheck`, `TestATransferKeepsManyLocksAndTheSharersOfAKey`.

**The cost.** A transaction block gets 40001 without a rival when no leader can vouch for its lost lock: after two changes of leader, after 8,192 other keys have been locked, or after its own node was silent for about 5 s.
Breaking a lock takes a log entry. A `COMMIT` that only locked takes one more round trip.
A lock may wait out the clock's uncertainty after such a commit on its shard, and the old read lease after a crash. `LockRequest`, `LockReply`, `WaitRequest` and `PrepareRequest` have more fields in format version 3;
until a cluster has reached that version, locks are not confirmed.

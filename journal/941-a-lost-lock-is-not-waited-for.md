# A transaction does not wait for a row lock that it has lost

Status: current.

**How it showed.** Updates that lock their rows in key order got 40P01 in runs with kills and pauses ([journal 480](480-review-the-third-round.md)).

**The cause.** A transaction holds rows a and b, and loses a with its leader. A second takes a, and waits for b. The first then asks for a again: at its commit, which is refused for the other's lock,
or in a statement. That closes a cycle, whose youngest member gets 40P01. The youngest is usually the one that had lost nothing, and the first then failed with 40001 all the same.

**The fix.** A transaction that knows that it has lost its locks on a shard fails with 40001 as soon as it finds a row there locked by another. Its commit of that row would have been refused anyway.
And a commit that is refused for the lock of a row that it had locked itself does not wait. That covers autocommit statements, which are told nothing of lost locks, and which start again unseen.

**The tests** are `TestALostLockCausesNoDeadlock` and `TestAStatementThatLostALockDoesNotWaitWithItsOthers`. The load of journal 480 was not kept, so we cannot say that this was its only cause.

**The cost.** After a lost lock, a statement that would have waited for a row and then found it deleted now fails. An autocommit statement starts again where the other holder might have left the row alone.

# A block's first statement took no snapshot

Status: current.
Subject: Transactions, isolation and locks (bug).

**Found by** an independent check. A `REPEATABLE READ` block that began with `PREPARE`, DDL, a `DO` or the Parse of a query saw later commits (S1).

**The cause.** Only a plan that ran took a snapshot.

**The fix.** Every statement takes it, but for PostgreSQL's list of those that do not. After a Parse or a Bind it is taken just before the client is answered, so a statement that is executed in the same request costs no more than it did.

**What failed.** DDL lets writers go on until its block works on rows. With a snapshot from before that lock, a migration under traffic then always got 40001, which `TestASnapshotFromBeforeADueLock` noticed.
So if the altered table has been written meanwhile, which PostgreSQL does not allow, and nothing has been read yet, the block takes its snapshot after the lock, as it did.

**The cost.** A round for such a first step.
`backup` relied on its first statement having schema and snapshot from one moment, and now sends that in one request.

**Not changed.** Outside a block a Parse takes none, or no prepared statement could be its own transaction and be run again.

**Test.** `TestTheFirstStatementTakesTheSnapshot`, which can also be run on PostgreSQL.

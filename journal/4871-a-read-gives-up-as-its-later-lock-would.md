# A read gives up as its later lock would

Status: current.
Subject: Transactions, isolation and locks (bug).

A queue's worker takes `ORDER BY priority FOR UPDATE SKIP LOCKED`. Unless an index gives that order, the rows are read and sorted first, and locked afterwards.
That read did not know of the lock. So one row whose commit was in doubt, because another shard was down, stopped every worker ([3365](3365-skip-locked-passes-an-overdue-commit.md)).
The same held beneath a join, for `NOWAIT` and `lock_timeout`, and for a read by key that comes before its filter.

**The rule** (`table/overdue.go`): a read that chooses rows to lock is as patient as the lock, whether that follows at once or later.
The planner marks a target's scans beneath their `Lock`. It goes only through sorts, filters, lists and joins, where to leave a row out changes no other row of the result.
A table that is only read still waits, also if it is the same table under another alias.

A call for keys cannot leave one out. So it fails once the leader says that a commit is overdue, and the gateway asks again with a scan for each key. A prefetch gives up too, and leaves the choice to the real run.

| Option | Why not |
|---|---|
| A flag in the call for keys | It would save the second that each such call waits, but it changes the format and the fastest path for a rare fault. |
| Read the old version, and let the lock skip it | See 3365: it is wrong if the commit ends in between. |

**The cost.** `NOWAIT` beneath a sort and a `LIMIT` can get 55P03 for a row in doubt that it would not have come to.

**Still open.** With `SKIP LOCKED`, `SERIALIZABLE`, `FOR KEY SHARE` and a search of an inverted index wait, for the reasons in 3365.

Test: `TestASortOrAJoinDoesNotWaitForACommitInDoubt`, which was the expected failure.

# A refusal rested on a row that was gone

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

An independent check found the mirror image of [6012](6012-an-absent-key-counts-only-in-a-live-index.md): a replaced index also keeps what has been deleted or changed since.
After a wait across a `REINDEX`, a lone `INSERT` got 23505 for a value that had been given up. Across a rewrite, a parent's `DELETE` got 23503 for a deleted child, and a trigger raised "no funds" on the balance from before a deposit.

A write is checked by its commit, but an error is final. So each of these now asks whether its index is still in use, before it is reported. That was done only for the codes of data and constraints, and a routine can raise any.
The `INSERT` derives its entries again. The others get 40001, and a lone statement runs again.

The test is `TestACheckLooksAgainIfItsIndexWasReplaced`.
The first version took an index that was being dropped, and so had never been readable for the commit, for a replaced one. The commit then tried for ever, which `TestUniquenessOnTheWayDown` showed.

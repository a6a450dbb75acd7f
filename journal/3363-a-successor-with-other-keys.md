# A successor with other keys was not taken for one

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

An independent check replaced a unique index on `email` by one on `lower(email)`, beside a block that had taken a value. A rival took the value and gave it up, and both committed, with no fault.
So it went from `(tenant, email)` to `(email)`, and with the same index after the column had been widened.

A commit looks for rivals in an index that stands for one in which it had locks ([2703](2703-a-unique-value-stays-locked-across-a-reindex.md)). That took a key which was equal to the old index's first, in its type too.

It is now enough that their keys have a column in common. We did not take every new unique index for a successor, since each build would then let an idle writer hold garbage collection back ([3020](3020-a-block-looks-in-each-index-that-it-leaves.md)).

The cost is that more builds do so: those that share any column with another unique index. If that other is dropped, an open upsert on it gets 40001 in place of 23505 from the new one.

Test: `TestABlockFindsARivalInASuccessorWithOtherKeys`.

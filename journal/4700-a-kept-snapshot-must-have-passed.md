# A snapshot that outlasts its statement must have passed

Status: current.
Subject: Time (bug).

## The bug

A snapshot is taken at the upper bound of its node's clock, and so lies in the future by as much as that node is unsure. The commit wait keeps a *commit* from being shown before its time.
Nothing did the same for a *snapshot*. Another node with a better clock could begin a commit after a REPEATABLE READ block's first statement had returned, and still give it a timestamp below that block's snapshot.
The block's next statement then showed the commit, which PostgreSQL never would. A shard commits above every read that it has served, so this needed a first statement that did not read the writer's shard, such as `SELECT 1`.

With `clock.very-wide` on the reader, `TestAKeptSnapshotHasNoCommitThatBeganAfterItsStatement` showed it at the first try, in four forms: a block's first statement, one that fails under a savepoint,
a cursor under READ COMMITTED (V3), and the value of `ledgerline.snapshot()`. The checker never saw it, because it asks only that a snapshot has what came *before* it.

## The rule

A statement that leaves a snapshot behind returns only once that snapshot has passed at the time quorum ([`sql/kept_snapshot.go`](../internal/sql/kept_snapshot.go)). Every later commit has the time confirmed first, and so is above it.

An autocommit statement and a READ COMMITTED block leave none behind, and pay nothing. The first statement of any other block pays the node's uncertainty and one round, unless other traffic has raised the registers meanwhile. That cost was not measured.

| Option | Why not |
|---|---|
| Wait by the node's clock alone, with no round | A writer that wakes from a freeze knows only the registers, and could still commit below the snapshot. |
| Take the snapshot at the registers, and not at the clock | Those of an idle cluster are far behind, outside the lease, and the first read could no longer run beside its round. |
| Wait before the first statement reads | The read would then not hide the wait for the clock. |

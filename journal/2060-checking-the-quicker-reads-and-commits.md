# An independent check of the quicker reads and commits

Status: current.
Subject: Transactions, isolation and locks (bug).

It covers [1920](1920-a-waiter-keeps-its-place.md) to [1924](1924-a-gateway-lists-its-claims.md) and [1940](1940-advance-a-snapshot-at-its-first-read.md).
Most of those changes keep a second copy of something, or put work off. So the check asked who else changes the original, and who reads the work early.

## The bug: extents did not follow an intent's reads

A SERIALIZABLE commit that has read an index, which was then dropped, adds the whole table to its intent's reads after it has latched. The intent's extents were computed before that,
and writers look only at intents whose extents they meet. So a write could commit between two of that commit's prepares. With the commit held there, both sides of a write skew committed, in two runs of two.

`intentSet.addReads` now changes both together, and builds with invariants compare each search by extents with the full one.
The property test had drawn only intents that never change. Our first cluster test passed without the fix: it held the first attempt, which is always refused so that the table can be scanned.

## What held, by reading

| Guess | Why not |
|---|---|
| The log is cut, or a snapshot labelled, past the last checkpoint | Truncation subtracts what is unrecorded, and a snapshot takes its index from its own view of the store |
| A machine opens on old records and a newer applied index | Each way of reopening reads that index from the store again |
| Recovery or a comparison misses an outcome that is not stored | The one looks in memory first, and the other forces a checkpoint |
| A replay brings back collected versions | A new safe point always comes with a checkpoint |
| A lazy follower declines an SST set, since it has not seen the pin | It takes each set of a build that it has not seen end |
| Raft drops a queued command | Transfers empty the queue first, a leader never removes itself, and a change of role abandons the callbacks |
| Quiescence hides a failure for good | Each pause ends by itself |
| An absent waiter forfeits a lock that it had before | A holder never waits in the queue, and a sharer's lock is not taken |
| A claim makes a transaction skip its own row | Any lock outside the list ends its use of the list |
| A snapshot advances past its schema, or after an occupancy record was read | The grant is tested again, and that read settles the snapshot first |
| A pooled waiter gets another call's reply | A batch answers once, and a waiter that was given up is not reused |

## What held, on a cluster

- Three nodes served 24,000 queries of eleven shapes, beside transfers and 39 builds and drops of an index. The queries ran outside blocks and at each level, with savepoints, errors, cursors, table locks and own writes.
  The snapshot was to advance 205 times, and a query ran again 92 times. No sum was wrong, no read missed an acknowledged write, and no client saw an unexpected error.
- `torture --seed 2060 --nodes 3 --shards 260 --duration 50s --locks --hot-row --light` passed, with enough groups for quiescence and rationed renewals: 27 faults, 504 snapshots and 28 recovered commits.

Neither freezes a machine's clocks, and neither ran during an upgrade.

# Keep most changed tests, restore seven, and make an INSERT wait for tentative rows

Status: current.

An independent check read the protocol changes since 64a8e45, and every change to an existing fault test or to the checker.

## One wrong answer

A transaction block had taken a row early, from a commit that had changed the row's unique value and then failed. Its next INSERT compared its value with that tentative row.
So it got 23505 for a value that no row ever had. Or it took the value that the row still had, and failed only at COMMIT. No duplicate could commit.
The INSERT now waits if it takes a unique value in a table of which it holds a tentative row. `TestTrapAnInsertIsNotCheckedAgainstARowThatNeverWas` failed in both ways before.

## Where it found nothing

- **Other statements after an early update.** Fifteen kinds (joins, subqueries, writing CTEs, FOR UPDATE, ON CONFLICT, COPY) each waited for a stalled commit on real processes, and saw all of it.
- **Builds.** Three nodes ran 56 rounds of three builds and a unique index's REINDEX at once, under early updates, savepoints, upserts and deletes, with a retention of 1 s and 14 kills.
  Every index equalled its table, and none of 27,037 acknowledged increments was lost. Neither this nor the probe above is kept as a test.
- **By reading only:** the scan of the memtable beside ingests and garbage collection, the read lease, and early lock release beside nodes of version 2.
- **The two changes to a replica's recovery** (abbecbf, 4803820), also by reading. One old or empty disk loses nothing. The model assumes the first rule already, since its peers report their logs' true ends.
  It has no second response from a peer, so only a directed test covers the second rule. Both have a price. If a replica is catching up from an old disk that it has not recognised as old,
  and the only other holder of a write then loses its disk, the shard used to stop. It now goes on without that write. Most copies have then forgotten it, which P6 excepts.

## The tests

| Commit | Change | Verdict |
|---|---|---|
| fbef8f0 | The simulation subtracted the control's longest wait from an experiment's inserts | **Weaker; restored.** With the old bound of 70 ms a seed failed at 112 ms, while its control took 19. The cause was in the shard, and 0e7fe5b fixed it. Then 32 seeds with experiments passed. |
| 8d15c45 | Commit dependencies replace speculative updates | **Two cases had no counterpart; added:** a member in the middle drops out, and the gateway dies after the row's shard has decided. The rest is as strict. The deleted cases of the last-agent commit have no mechanism left. |
| 5bd269a | The slow index is built without a side log | The same assertions, but **no longer for the default order; a case for that is added.** |
| 42eec8b | A build catches up before write-only only if it is 30 s behind | Its own test is as strict, by a switch. **The checker no longer reached that pass; odd seeds now do.** |
| 2f20167 | The election test went from 30 shards to 12, and lost its writes | **Weaker; restored.** It passed ten times of ten. |
| 4f02cd7 | The status after a kill came second, behind a new call | **Weaker; restored.** Both calls now start together. |
| 2feec4a | More faults in the simulation | Stricter. **One of its points was removed by 8f46749, and is now `shard.ingested`.** |
| 32ae293 | A lease may begin and end between two readings | It excuses more, but must: the old check reported a right answer. The record cannot tell the excused case from a true one. Two hand-made histories now hold it to a new connection and a clean stop. |
| 2674c63 | Builds are held at the new order's points | As strict. Every old point remains, and all twelve missing safeguards are still caught. |
| 1b02d9d | The session test holds builds at the scan again | As strict. |
| 97fbf41 | The side-write buffer's tests | As strict. It drops only the checks of the buffer itself. |
| c2a833c, 43fe566, 349837f, d31b141 | A full disk, etcd's files, the simulation's bounds | Stricter. |
| 1805763, 042976b, 2b05214 | Keys of a graph, a renamed method, plans without estimates | As strict. |
| 6634732, 88050f8, 8b3c7d6, 27d64cb, 3ca1eb6 | The checker in the simulation, and a new variant | As strict. Earlier seeds on real processes keep their plans and traffic. |
| 99426f5, d1c607e, 70fef6c | The scan's property test, and two models | Stricter. One unit test of the shuffle now tells destinations apart by their counts, and not by their keys. |
| 2565b4e | The new variant audits joins of three outer rows | Smaller joins, so that more are lookups. Its comparison is unchanged. |
| 614867f | The sqllogictest runner skips without a corpus | No fault test, but a plain `go test` no longer runs any of it. |
| ec0ee76, 7d932d8, e083267 | Unit tests of a lock queue's order, of slowness, and of the binder | They follow a changed design, and are no fault tests. |

The other changes to existing tests only add cases or follow a signature.

## A second check

Another independent check judged the commits that the first had written, and two later ones.

| Commit | Change | Verdict |
|---|---|---|
| 5631446 | Restores three tests | **As strict.** The election test and `check/bounds.go` are again byte for byte as before they were eased. The status after a kill is asked for at once, as at first, with a second call beside it. None of the three existed at 64a8e45. |
| 4b7224e | Odd seeds catch up before write-only | **Stricter for drawn seeds, but weaker for the scenarios; corrected.** Every scenario has seed 1, so the experiments and the others no longer built in the default way, which leaves more to replay in write-only. Scenarios now run without the switch. Of the saved plans, 13 have it and 14 do not. |
| 1019292 | An audited join may change its plan | **As strict,** by reading. It no longer reports a change of plan as such, which broke no promise. Every read of an index has `Index` in its line of `EXPLAIN`, so two plans without that word read only the table. Rows are compared as before. |
| 1716f26 | The test of a late ingest waits for the tombstone | **Stricter.** With the followers held before the deletion, the old test failed 3 times of 3 as reported, and the new one passed. |

## A further independent check

A third check judged the later changes. It read the code, and ran only the checker's unit tests, which passed.

| Commit | Change | Verdict |
|---|---|---|
| e0c689d | A statement that was answered "done" is not blamed for a newer, cancelled job | **A necessary correction, but wider than its cause.** The message says that there are two jobs only after an attempt without an answer, but the code does not require such an attempt, nor a `DROP`. If one statement wrongly recorded two jobs, and the newer was cancelled, the check used to report that and now does not. The index must still be present or gone as answered. The exception should apply only to a `DROP` with an earlier, unanswered attempt. No test holds it, and seed 64422 now draws another design. |
| 1c85f91 | A brief lease is excused by its logged grant, and not by a new connection | **A necessary correction, and otherwise stricter.** It newly excuses an answer on an old connection, but only with that node's grant between the reading and the answer, and a clean stop. It no longer excuses a new connection without a grant. The node logs only after etcd has granted the lease, and a lost line can only cause a report. The check of a node that is cut off from etcd does not read the log. As before, an answer between the lease's release and the next reading is not noticed. |
| 8edca8c | Scenarios run without the eager catch-up | **As strict.** They run as they did before 4b7224e. Odd drawn seeds and `side_log_test.go` still make that pass. |
| 93a4313 | In the simulation, a ticker that is reset to zero waits 1 ns | **A necessary correction.** etcd passes the duration of its last pass, which only simulated time makes zero. A negative duration still panics. The edit covers every ticker, but a search found no such call of ours. |
| 9562007, a6f9836 | Every ninth seed replaces nodes under bursts of faults | **As strict.** No check or bound changes, the other seeds keep their draws, and no seed in `seeds.txt` is a multiple of nine. Every ninth seed gives up its former design, with any experiments, timed failovers, hot row or rolling restart, so a run needs an eighth more seeds to have as many of those. Seeds 12555 and 64422 of journal 346 are among them. |
| 7dab7ab | Three more kept seeds | **Stricter.** The merges d405da5 and 17234ad resolve no conflict in a test. |
| abe0b27 | Three writes in `server_test.go` and `space_test.go` carry a checksum, or use the key that needs none | **As strict.** The assertions and counts are the same, and each large value is nine bytes longer. |
| ff31779 | `filter_test.go` gains the helper `restartVoterEmpty` | **As strict.** The old test has the same steps in the same order, and the same assertion. |

**The fix of the upsert (cd37f0e) does not let an index change cause a 40001.** It looks only at tombstones in published unique indexes. Each bears the timestamp of a commit that wrote a row with that value, also if the catch-up stored it.
Backfilled entries are live, and so do not count. A node for which a dropped index is delete-only leaves a tombstone on any update, but an upsert that met that updated row got 40001 before, too.

**But that fix is incomplete for a secondary arbiter,** by reading. A `DELETE` does not lock the unique values that it frees. So the entry can be live when `reserve` reads it, and the row be gone when `lockRowOf` gets its lock.
`holder` then reports no conflict, before it compares anything with the snapshot, and the upsert inserts. A statement that has lost its lock on an earlier row can thus still report half of another transaction's deletions.
Above `READ COMMITTED`, that branch of `holder` should return 40001. The new test deletes the row before the upsert begins, and so does not reach it.

# Release row locks at the prepare, with commit dependencies

Status: current; replaces [178](178-speculative-updates.md) and [186](186-skip-dead-speculative-updates.md). [272](272-hand-on-at-the-grant-and-decide-chains-at-the-shard.md) extends it, and has the measurements.

## The problem

With its real share of the traffic, the busiest order held 26 machines to 236,000 requests a second, where they otherwise served 383,000. At Tallow's rate that row gets 2,600 reads a second,
260 pushed-down updates, 75 changes of an indexed column and 75 transactions over two orders. A writer kept the lock until its outcome was back: the prepare, replication, the prepare result, the outcome.
Speculative updates helped only autocommit statements, and only once eight of them were waiting.

## Options

The second column counts the round trips for which the row is held up, in a second of that load. It is counted, not measured. On half-loaded machines 2 ms apart, a second has room for about 300.

| | Trips | |
|---|--:|---|
| Keep the lock until the outcome | 525 | |
| Speculative updates, at best | 320 | A commit path of its own. Transaction blocks gain nothing. |
| Hand the lock on at the prepare, but check the next prepare only after the outcome | 300 | Simple, but each commit still waits for replication and two messages of the one before. Each pushed-down update in between adds to that. |
| Make the hot row's shard the last agent of every waiting transaction | 225 | It doubles a commit's latency, serves one hot shard in a transaction, and keeps the extra path. |
| **Hand the lock on at the prepare, and log the next attempt on top of it** | 225 | Chosen. What is left is the time from the grant until the client's COMMIT arrives. |
| Hand it on after the statement, as Bamboo does, or take none until the commit | 0-150 | An UPDATE would no longer wait for an open transaction. Applications and Hermitage see that. |

## The design

**At the shard.** The next writer gets the row as the last prepare would leave it. Its attempt names that value by a digest, and is logged as prepared with the IDs of the undecided attempts below it.
The leader holds back its prepare result until those have committed, and raises its timestamp above theirs. So gateways and recovery are unchanged: to them it is a slow prepare.
An attempt on one shard, such as a pushed-down update, is logged in the same way, and its leader commits it. Whatever a dependency's outcome causes is logged in the same entry as that outcome, so a new leader needs only the prepares that it finds.

**In the lock table.** An attempt may abort and be made again, as on every index change. If its transaction had simply released the lock, the retry would find the row changed, and an index change would cause 40001.
So the transaction stays on the lock's list of holders, as in Bamboo, and has the lock back if it aborts. It releases early only if it holds every lock that it needs and has no reads to validate. So a retry never waits for a successor.

**At the gateway.** Entry 178 rejected this design, because a client would be told `UPDATE 1` on the ground of a row that may abort, while it cannot yet see the rest of that commit. Three rules answer that:

1. A row is handed on only through updates, never through an insert or a delete. So it exists whatever the outcomes, and `UPDATE 1` is true.
2. In a transaction block only an UPDATE with no further condition and no RETURNING takes a row early. Any other answer than success is found again from the committed row.
3. A statement that reads first waits for the transaction's dependencies, and then takes its snapshot. Further updates by key and plain inserts do not wait, since their locks order them.

If a dependency aborts for good, the gateway computes the update again on the committed row. The client notices only if the update fails on that row, and then gets 40001.

**Pushed-down updates stay.** They use the same mechanism at the shard, but hold the lock for no round trip. As early updates they would add 260 trips to the 225.
Their batches no longer wait 50 ms to form, since a batch now costs the next transaction nothing.

## Checked

- `TestEveryInterleavingOfDependentCommitsKeepsTheRowsOrder` explores three attempts on one row, with refusals, withdrawals, timeouts, the schema lease, and a leader that fails at any point: 2.9 million states in eight configurations.
  With any one of ten guards off it finds a wrong history. It does not model locks, or an attempt with two dependencies.
- One of those guards is new in kind. A cascading abort is the first that only one shard knows of. A query that found the prepare's record in the store, but no intent, used to answer Prepared. It now waits for the log.
- A row's intents must end in order. Otherwise an older version could be taken for the latest, or be left in the row cache.
- The checker passed 20 runs of 20 over the course of the work, of 40 s each (`bench/results/torture-early-lock-release.txt`). Its blocks all use RETURNING, so they never take a row early; its autocommit statements do. `test/txn/dependency_test.go` covers blocks, with nodes killed.
- That test's first run tripped an assertion, which was wrong: it did not allow a pushed-down update on top of a commit that was not yet stored.

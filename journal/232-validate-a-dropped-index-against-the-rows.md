# Validate a read of a dropped index against the changed rows

Status: current.

## The problem

Since [65](065-validate-reads-of-a-dropped-index.md), a `SERIALIZABLE` transaction that had read through an index since dropped counted as having read the whole table.
Any write to that table then failed its commit with 40001, though P4 says that an index change refuses no write.

## The decision

The gateway sends every shard the index's definition and the key spans that were read. The leader scans its rows of the table. For each that has changed since the snapshot,
it derives the index entry of the old version and of the new. There is a conflict if the two differ and either lies in a span, which is when the index itself would have shown one.

| Option | Against |
|---|---|
| Maintain the index until such transactions have ended | An open transaction would hold up the drop, and a dropped unique index would go on refusing writes. |
| Recheck the rows at the gateway, then commit with the whole table as read from that moment | On a busy table some write always falls between the two. |
| Derive the entries at the shards, inside the prepare (our first version) | The prepare scans the table while it keeps all writers out, which breaks P4. |
| Scan at the shards before the attempt, and queue the keys that change meanwhile (chosen) | The leader keeps state for the transaction, and the commit takes one more attempt. |

The commit has three steps.

1. The shards refuse the first attempt as `Unvalidated`, before they latch anything. The gateway releases its schema lease, so a long scan neither outlasts the lease nor delays another index change.
2. The gateway has every leader scan the table, 16,384 keys for each call, with nothing latched. From its first call on, a leader queues the table's keys of every write intent that ends, which includes those that were already in flight.
   Each call also checks a page of that queue. The gateway keeps calling all the shards until every scan is complete and every queue is short.
3. The next attempt is accepted only if at most 16,384 keys are queued. It keeps all writers out of the table until its outcome. It registers that first, and then waits for the writes in flight, because a busy table may never have none.
   It then checks their keys and the queued ones.

The log records only a read of the whole table, so its format is unchanged. The queue is only in the leader's memory. It is dropped when the transaction ends, after a minute without use, or when it holds 32 MB of writes.
A shard that has lost its queue, or has a new leader, scans again.

## Measured

Six clients updated random rows of a table of 4 million during such a commit, three times with each version ([raw results](../bench/results/dropped-index-validation.txt)).

| | The commit | Writes meanwhile | The slowest write |
|---|---|---|---|
| Scan inside the prepare | 403 to 540 ms | 13 to 14 | 404 to 541 ms |
| Scan before the attempt | 585 to 651 ms | 2,030 to 2,230 | 8 to 38 ms |

`TestTrapWritesGoOnWhileACommitScansForADroppedIndex` holds the scan, and meanwhile writes to the table and builds another index.

## What remains

The commit itself still takes time in proportion to the table's size, and the transaction keeps its row locks until it ends. So a write to a row that this transaction has locked waits that much longer.
Releasing the locks would let that write overtake the transaction and fail it. A store that could skip files older than a timestamp would shorten the scan.

The commit fails with 40001 without a conflict only past a bound: a shard would have to scan a fifth time, the queues stay long for 256 rounds after the scans, step 3 is refused 16 times, or a shard already has 2,048 such reads to check.

A scan that stopped early may have reached different keys on different shards. The union of those spans is validated, which can only add conflicts.

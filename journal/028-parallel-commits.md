# Use parallel commits: a transaction is committed once all its shards have prepared

Status: current; [226](226-block-keys-only-when-nobody-can-know-the-outcome.md) refines recovery, and [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) deadlock detection.

## The problem

An order's insert touches its row and two or three index entries, on as many shards.
Between small machines a call costs more CPU than the work it asks for, and a round
trip is 1-2 ms (figures that we were given). So the count of calls and of Raft
rounds, one after another, is what matters.

## Options

Counted, not measured: rounds of replication before the client is answered, and log
entries for a write to *n* shards.

| | Rounds | Entries | Central calls |
|---|---|---|---|
| Percolator, as in classic TiDB | 2 | 2n | 2 |
| Two-phase commit with a coordinator's record | 2 | 2n + 1 | 0 |
| **Parallel commits: committed once all have prepared** | 1 | n | 0 |

We took the third. It is two-phase commit with no coordinator record, so nobody holds
the decision. Whoever finds an abandoned prepare must query every participant for its
prepare result, and a shard that has not seen the attempt must refuse it for good (by
raising a timestamp below which it accepts no attempt: see
[47](047-row-cache-and-short-time-slices.md)). `shard.DecideOutcome` is the whole rule. A participant
that cannot be asked blocks the others; [85](085-withdraw-a-prepare.md) narrows
that. On hundreds of shards, the participants cannot all query each other: see
[147](147-stagger-recovery-of-wide-commits.md).

## Choices within it

**A gateway never sends an attempt twice.** The plan was "requests carry ids, so a
retry never applies twice". Not retrying is simpler. After a lost answer the gateway
asks the shard, exactly as recovery does, and either learns the prepare result or causes a
refusal. One mechanism serves for both.

**An ordinary refusal is not logged.** The plan asked for a durable refusal before a
new attempt. But if the only copy of an attempt has been refused, no other can
arrive, and a later query can only answer "never seen". That is as durable as a
log entry, and saves a round on each duplicate key and each schema change.

**Outcomes do not wait for the log.** An outcome is true once the last participant
has prepared. The leader adds the outcome to its next log entry, and stores the
committed versions before that if a request is waiting for them
([94](094-send-prepare-results-at-raft-commit.md)). A reader behind a prepare waits for one
message and not for a round, and a commit costs *n* entries and not 2*n*. The danger
is that a version which the leader stores ahead of the log could race with garbage
collection, and land after a later tombstone had been collected. The GC safe point
therefore stays below every prepare whose outcome is not logged, and the collector
reads the safe point under the lock that the leader holds while it stores such
versions.

**The timestamp starts from the gateway's clock**, at the attempt's start, and the
shard only raises it above the timestamps of the reads that it has served. The commit
wait then overlaps the trip to the shard as well as the replication.

**One stored timestamp, the read lease's end, bounds both the leader's reads and its
commits.** Nearly every commit is below it, so most batches write no metadata at all.

**A one-row update runs at the leader** as a pushed-down update (`PushedUpdate`), on
top of the row's writes that are still in flight. Read-then-commit from the gateway
would hold the row for two trips and a round; this holds it while the expression
runs.

**Write intents (the attempts in flight) are a list, not a tree.** There are tens of
them on a shard, and each keeps its own keys sorted. A COPY of 100,000 rows is one
element, and checking a small write against it is one binary search.

**Deadlocks are found by the waiters.** A lock request returns to its gateway after
200 ms with the holder's name, and the gateway follows the chain. The same question
finds a dead holder. Shards make no calls of their own and keep no wait graph.
Prepares cannot deadlock: the younger of two gives way and tries again.

**SERIALIZABLE validates reads at commit.** It refuses every transaction whose reads
changed, where PostgreSQL's SSI refuses only those in a dangerous pattern. So it gives
40001 more often, but needs no memory of reads that have finished, and read-only
transactions never fail.

**Discarding outcomes.** Each shard logs its oldest accepted transaction: a
timestamp, 30 s back, below which it accepts no attempt. The minimum, over all
shards, of that timestamp and the oldest unresolved prepare is a time before which
nobody can need an outcome. The GC coordinator, an elected node, computes that
minimum, off the path of any transaction. While one shard is unreachable no outcome
is discarded anywhere.

## Checking it

`internal/kv/txn/model_test.go` tries every interleaving of two attempts on two shards,
with delayed and lost messages, a dying gateway, failing leaders and discarded outcomes:
1.8 million states, none bad. It runs the shipped `DecideOutcome`; the shard around it is a
model. Without any one of four guards it finds a counter-example of 6 to 10 events.

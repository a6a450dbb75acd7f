# Commit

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
| **Committed once all have prepared** | 1 | n | 0 |

We took the third. Its price is that nobody holds the decision: whoever finds an
abandoned prepare must ask every participant, and a shard that has not seen the
attempt must refuse it for good (by a mark: see [47](47-the-request-path.md)). `shard.Tally` is the whole rule.
A participant that cannot be asked blocks the others; [85](85-two-nodes-from-three.md) narrows that.
On hundreds of shards they cannot all ask: see [147](147-commits-on-800-shards.md).

## Choices within it

**A gateway never sends an attempt twice.** The plan was "requests carry ids, so a
retry never applies twice". Not retrying is simpler. After a lost answer the gateway
asks the shard, exactly as recovery does, and either learns the vote or causes a
refusal. One mechanism serves for both.

**An ordinary refusal is not logged.** The plan asked for a durable refusal before a
new attempt. But if the only copy of an attempt has been refused, no other can
arrive, and a later inquiry can only answer "never seen". That is as durable as a
log entry, and saves a round on each duplicate key and each schema change.

**Outcomes do not wait for the log.** An outcome is true once the last participant
has prepared. The leader lets the outcome ride on its next log entry, and stores the versions
before that if somebody waits for them ([94](94-a-vote-counts-at-commit.md)).
A reader behind a prepare waits for one message and not
for a round, and a commit costs *n* entries and not 2*n*. The catch: the leader's
early write could race its own collector, and land after a later tombstone had been
collected. The horizon therefore stays below every prepare whose outcome is not
logged, and the collector reads the horizon under the lock that early writes hold.

**The timestamp starts from the gateway's clock**, at the attempt's start, and the
shard only raises it above what it has served. The commit wait then overlaps the
trip to the shard as well as the replication.

**The leader's lease and its highest commit are one number**, the ceiling. Nearly
every commit is below it, so most batches write no metadata at all.

**A one-row update runs at the leader** (`Rewrite`), on top of the row's writes that
are still in flight. Read-then-commit from the gateway would hold the row for two
trips and a round; this holds it while the expression runs.

**Attempts in flight are a list, not a tree.** There are tens of them on a shard, and
each keeps its own keys sorted. A COPY of 100,000 rows is one element, and checking
a small write against it is one binary search.

**Deadlocks are found by the waiters.** A lock request returns to its gateway after
200 ms with the holder's name, and the gateway follows the chain. The same question
finds a dead holder. Shards make no calls of their own and keep no wait graph.
Prepares cannot deadlock: the junior of two gives way and tries again.

**SERIALIZABLE validates reads at commit.** It refuses every transaction whose reads
changed, where PostgreSQL's SSI refuses only those in a dangerous pattern. So it gives
40001 more often, but needs no memory of reads that have finished, and read-only
transactions never fail.

**Forgetting.** Each shard logs a floor, 30 s back, below which it accepts no attempt.
The least of every shard's floor and oldest prepare is a time before which nobody can
need an outcome. An elected node gathers that, off the path of any transaction. While
one shard is unreachable nothing is forgotten anywhere.

## Checking it

`internal/txn/model_test.go` tries every interleaving of two attempts on two shards,
with delayed and lost messages, a dying gateway, falling leaders and forgetting:
1.8 million states, none bad. It runs the shipped `Tally`; the shard around it is a
model. Without any one of four guards it finds a counter-example of 6 to 10 events.

# Each connection adds up its waits, and each minute keeps a weighted few

Status: current.
Subject: Security and operations.

The stage timers of [4901](4901-a-fleets-test-that-can-pass-or-fail.md) said what a node's statements wait for, but not what one statement does.
`EXPLAIN ANALYZE` had rows and one total. A statement that ran 300 times at 131 ms, and 300 times at 2 ms after its index, showed a mean of 66.

## The design

The options that lost were rejected by reasoning, and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does a timer find its statement? | A `stage.Account` in the connection's context, which outlives its statements | A context for each statement: an allocation each. A field of the transaction: the clock, admission and the named locks have none. |
| Waits that overlap, as on several shards | Each moment counts once, for the first of its causes | Their sum: a statement of 10 ms on 400 shards would have waited for seconds. |
| How does `EXPLAIN ANALYZE` see the commit? | Its report is printed twice: before the commit, so that a refusal for memory still comes in time, and after it | Committing inside the operator: that would be a second path for commits and their retries. |
| Which executions does the history keep? | A priority sample of 32 a minute on each node, for an hour, in 190 KB | One in N: it misses the one slow statement. A timer that looks at the sessions: it misses a quiet node's short statements, and 100 busy sessions fill any ring within a minute. |
| Before and after an index | A histogram for each set of indexes that the statement has read, up to four | A recent window: it forgets "before", and mixes both for as long as it lasts. Noting each build: nodes adopt it at different times, and most statements are not affected. |

The first few of a priority sample are one too. So a reader of 400 nodes asks each for two a minute, and the sums stay unbiased.
A sample hangs on its statement's entry, so it has that one's text, and goes with it at a reset. Both views filter by user through the function that `pg_stat_statements` uses.

## Checks

Three nodes ran the benchmark's mix for 40 s, on cores that were far overloaded. The history's weighted sums, beside the true totals:

| Statement | Samples | Estimated | Counted |
|---|---|---|---|
| Read by key | 37 | 510 s | 585 s |
| Insert | 22 | 319 s | 307 s |
| Update of a status | 21 | 321 s | 234 s |
| Read by seller | 7 | 104 s | 112 s |

What it costs, in CPU time on a crowded machine, with the old and the new code in turn. A request makes about two waits and one record, and takes about 100 µs.

| | Before | After | The differences |
|---|---|---|---|
| A wait (`BenchmarkStage`), five pairs | 107 to 194 ns | 149 to 272 ns | 38 to 78 ns. A sixth pair had 104 and 970, which we cannot explain. |
| A record (`BenchmarkRecord`), three pairs | 150 to 161 ns | 189 to 254 ns | 28 to 102 ns |

That is 0.1 to 0.3% of a request. In the three nodes' profiles of that run, of 1,547 samples, the timers had 7 and all of the statistics 7, with their older parts.
The vitals of [5060](5060-name-the-culprit.md) had 3, or 0.2%, with `status` run six times in 30 s. Their counting of keys had none, and takes 7 ns a read in `BenchmarkCount`.
The nodes were starved, at some 400 µs a statement, so the shares on a quiet machine may be a few times those. No throughput was compared.

## Limits

- A statement that fails is in neither view, unless it was cancelled. So a wait that ends with `lock_timeout` leaves no sample.
- An update that runs at its row's shard waits for the lock within its commit, and shows that as `commit`. `EXPLAIN ANALYZE` never runs an update that way.
- `shards` includes the node's own. A read that runs beside a round counts as `quorum` until that ends.
- Percentiles are within a bucket of 19%, from 50 µs to a minute, and are since the last reset.
- The scan under an `UPDATE`, a `DELETE` or an aggregate that runs on the shards is no operator of its own, so its time is in that of its parent.

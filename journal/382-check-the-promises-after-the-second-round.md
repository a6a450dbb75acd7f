# Check joins, REINDEX and early lock release under faults, and commit above the snapshot

Status: current.

The commit protocol, failover, recovery, the index build, the planner and TLS had all changed since `64a8e45`. An independent check listed what the documents now promise,
added the missing workloads to `ledgerline torture`, and ran new seeds. All figures here are measured ([raw results](../bench/results/torture-34001-34900.txt)).
[GUARANTEES.md](../docs/GUARANTEES.md) has the verdicts, and the totals for each commit.

## What the checker lacked

Its transaction blocks always used `RETURNING`, so none took a row early. It sent no joins and no `REINDEX`, and builds on one table overlapped only by chance.
The variant `--more-sql` adds all four. It is a flag, and `seeds.sh` uses it only from seed 34001 on, so kept plans and earlier seeds have the workloads that they had.

The simulation's blocks read the row after such an update, and that read waits for the earlier commit. So the variant also has blocks that commit at once. Their client learns only the count of rows, and later reads must show the token.

## Two wrong answers, both fixed

**A commit below its own snapshot** (seed 34505, on `f800795`). A node's uncertainty interval narrowed between a transaction's snapshot and its commit, so the clock's `Latest` stepped back. A probe can do that without any fault.
The transaction wrote only to a shard that it had not read from, so nothing else raised its timestamp, and it committed 6.6 ms below its snapshot. A later read at that snapshot would have shown its write.
An attempt's timestamp is now above the snapshot. `TestTrapACommitFollowsItsOwnSnapshot` fails without that.

**Half of another transaction's deletions** (seed 34003, on `b74cac3`). A `REPEATABLE READ` upsert of 1,000 rows returned 20 as updated and 980 as inserted. Its `COMMIT` got 40001, so nothing was written.
To reproduce it, let an upsert of many rows wait for a lock on a late shard, pause the leaders of the earlier ones so that its locks there are lost, and have the lock's holder delete every row that it can.
That gave 48 updated and 12 inserted. Since `cd37f0e` the statement gets 40001 instead, which the same steps confirm.

## Rolling restarts fail requests on a starved machine

In four runs a rolling restart failed requests on other nodes, with 40001 or 57P03. Each shared eight cores with three other runs, at a load of about 150 to 190. Three of them were among the four runs on 50 nodes that shared a VM.
Both runs on 50 nodes that had a VM to themselves passed, though at later commits.

In seed 34031, nodes suspected 26 different peers within 25 s, although only one had stopped. The stopped node was declared dead, as `--dead-after 1s` asks, and etcd was unavailable while its member was being replaced.
A new timekeeper took office 11 s after the last, and nodes had no time meanwhile. In seed 34509 healthy peers were suspected at the moment of the 40001. We suppose that needless elections lost the row locks, but did not trace that.
The check of `70a4736` saw none of this, but made only two runs at once. So we do not know whether the shorter failure detection of [journal 280](280-one-failure-detector.md) has made it worse. It is in [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md).

## Our own mistakes

In eleven runs the new audit of joins reported a scan as "not forced to the table", though no rows differed. The audit kept a plan only if `EXPLAIN` gave the same one before and after the query, and the plan of a join can change in between.
Those runs did not keep the two plans. The audit now does, and requires that neither has an index. It has not reported one since, and [journal 380](380-review-of-the-second-rounds-protocols-and-tests.md) reviews that change.

Four of those runs also completed no `REINDEX`, which the variant requires. Its client gives up after 8 s, which cancels the job, and on those starved VMs builds took longer. We left that limit as it is.

# A check of the promises, and of the shorter CI

Status: current.
Subject: Fault tests and the checker.

An independent check recorded what clients sent and got back while nodes were killed, paused, cut off and restarted, also all at once and on old or empty disks, beside index changes and splits.
It aimed at what has changed since `e213b35d`. The machine was overloaded, each run had one or two minutes of faults, and cuts were made by fault switches, so none was one-way.

## The promises

| Promises | What was judged | Verdict |
|---|---|---|
| P1a to P3b, P4b to P4d, P5a to P6c, P6f, S3 to S8, S11, S13, S15, E1 to E3, O1, O3 to O6 | 62,000 operations beside 123 index changes | Held |
| F1, L1, Q1, R1, R6, R7, S16, V1 to V3 | 22,000 operations, with a split | Held |
| A1 to A3, D1, F1 | 120 audits beside changes that commit, fail or are cancelled | Held |
| C1, with transcripts | 3,823 transactions that hide writes, by savepoints, cascades and DDL too. A prompt and a late consumer had to get each row's writes in order, with rising ids. | Held |
| H1, with the timeline | Each commit's time in the feed had to lie within its client's call, and `timestamp_at` of 968 moments had to have just the commits before them, to 50 ms, across cold starts | Held, and no moment was refused |
| Q1, Q3 | 70,000 values | Held |
| I1, H1, C1, across rewrites | 18,000 reads with an exact oracle | Held |
| E5 | | **Broken,** as in `e213b35d` |

The check was repeated on fresh seeds once blocks locked columns: the first row with 32,000 operations, and transcripts, the timeline and sequences with 3,018 transactions. All held.
So did D4, in 20 kinds of migration without faults, and in 146 blocks under faults that discarded a column or a table and made it again. No write that began after the discarding statement was lost.

Of 75 reproductions of earlier lost data and wrong answers, 64 were run, and 62 passed. One lacked the program `etcd`. The other shows the limit of former members of etcd on old disks, as in `e213b35d`.

**E5** says that a snapshot which only reads never gets 40001. It does, after another's `TRUNCATE`, or `ALTER COLUMN ... TYPE ... USING` of a column that it has read. That is on purpose, since the alternative
is to show it other rows, but the promise does not say so. PostgreSQL makes the DDL wait.

P4a, P4e, P6d, O2, and the promises about backups, upgrades, security, functions and notifications were not exercised.

## CI

We read `.ci/run`, `testrun` and `testreport` for a way to lose a failure, and found none. A test passes only if its process exits with 0, has said PASS, and has ended that very test.
That covers subtests, a fuzz target's seeds, panics, races and timeouts. A build error ends `testrun`, and `pipefail` passes that on. A skip passes and is listed, as before.

Thirty tests of `e213b35d` no longer exist by their names. Each was renamed, replaced with its feature, or served only a mixed cluster below format 6. One known bug, of an old etcd, became a limit of the fault model.

- **A renamed test silently leaves the coverage list,** and so the race detector. Eleven had. The records of renamed tests are carried over; five of the eleven have no single successor.
- **A test counts as changed only by its own text,** so `.ci/run quick` does not run one whose helper or script has changed. Changed tests get the race detector only up to their budget.
- **The limits of 1 s and 4 s are those of [1600](1600-a-fourth-check-of-changed-tests.md).** Their clock is as strict while a write takes under 20 ms, and looser in proportion beyond that, which is its purpose.

## Two things that [4051](4051-a-clock-for-limits-and-a-count-of-elections.md) and its soak had left

**Receipts were used before they were durable.** A starting node wrote its receipts again in the background, so it could be ready, and be killed, while they were only in the kernel's cache.
`TestTrapAFailedSyncOfAnyFileStopsTheNode` met that once on a starved machine, and fails if the writer is delayed by 3 s. The test was right. The node now rewrites the file before it answers from it,
as it does its log. To wait for the background write would have left the node answering meanwhile. `TestAWitnessGoesOnlyByReceiptsThatAreDurable` needs no timing.

**No test reached the lock timeout of a queued job.** A block keeps its table lock until its job ends, so whoever came behind it timed out at the gateway. Only a job without a session lets
another statement into the queue. `TestAQueuedJobObeysLockTimeoutUnlessItIsDetached` waits behind a detached one, and asserts that its statement became a job. It fails with a timeout 20 times as long.
The two older tests keep their bodies, under names that say where they wait.

A first version expected a detached `DROP INDEX IF EXISTS` to succeed behind another drop of that index. Its job fails with 42704, which harms nothing, and is left.

# A build that always gives way starves

Status: current. The attempt failed, and its code was not kept. [Journal 2762](2762-a-write-leaves-a-doubt.md) builds what was left.

**The bug.** In the last round of a unique build, a write waits for a prepared write of its value ([journal 1031](1031-bound-the-wait-of-the-last-round.md), `TestKnownBugWritesOfOneValueWaitInTheLastRound`).

**The attempt.** The last round's check was made not to wait, as in the earlier rounds. A write that met a prepared one left out its entries at once, and the build started again. That test then showed no wait.

**How it failed.** Three nodes added two unique constraints to 100,000 rows in one `ALTER TABLE`. One client set and reset a value. Two others inserted that value in statements that always failed on their primary key, so no duplicate ever committed.
There were about 900 such rounds a second in all. Each variant ran twice.

| Variant | The build | Attempts that gave way as busy |
|---|---|---|
| As shipped | ended in 1.0 and 1.1 s | 21 and 10 |
| No wait, three restarts | failed both times, with rows that fit | 0 |
| No wait, any number of restarts | had not ended after 15 s, both times | 0 |

A single `CREATE UNIQUE INDEX` on a tiny table ended in every variant, as did builds beside values that only moved from row to row.

**What is left.** A write could record the value at the gate, and the job could look at just those values before it closes. That would shrink the time in which a meeting costs a try from a build to a round trip.
It needs a new format version, since an older owner would ignore the records and publish a duplicate. By the argument of journal 1031 it could still starve, so some wait would have to remain. It was not built.

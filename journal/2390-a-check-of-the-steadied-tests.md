# An independent check of the steadied tests, and of the fixes beside them

Status: current.
Subject: Fault tests and the checker.

## The problem

Many tests were changed to outlast a stall, and such a change can hide a bug. This check read them, and the product's changes from 8abff480 to b54cb4ff. It is a reading: no faults were run under load.

## The tests

| Verdict | Commits | Why |
|---|---|---|
| Stricter | 1349e666, a2c1f0cd, eb507088, 893bdf82 | Each asks for more. |
| Stricter | da8d1e0f | But the race detector still has 100 rows of the 600. |
| As strict | 5edb0025, 628bd4be, a07783a3, 0074e64f, aa287d09 | They wait for the test's premise, or repeat its setup. |
| As strict | 51d75329, 3a2b38e4, 2310f9f8, 2fa9f500, 9a6dc2c7 | A switch or a longer timeout keeps the premise. The injected faults and the assertions are the same. |
| As strict | b4d3b411, 656af633, 6d22656a, 6a048c94 | No bound on the product changes. A less loaded machine does make fewer stalls by accident. |
| As strict for the product | 00299984 | The workload triples, in a test that takes a safeguard away and needs the checker to notice. |
| Narrower, rightly | 91ac13f4 | Only while a machine is frozen, and timestamps judge that time. |
| Slightly eased | bc0f79ba | The count of suspicions runs from a node's start, so an early one excuses a gap in any later round. |
| Slightly eased | b4f2fe3f, and the count of plans in 04a52b62 | A wrong count is tried again, without evidence of a stall. |

The last three still catch a bug that shows in every round, but not one that shows now and then. The repeated parts inject no fault.
They are not undone. A strict form needs a count of the calls that were given up, to compare with the excess. That is the next step.

## Hypotheses about the product

| Hypothesis | Result |
|---|---|
| `Buffer.Encode` overwrites a row that it has handed over | No. It drops its scratch, which nothing else uses. |
| A commit hangs behind a compaction | No. It waits 2 s at most, before it takes its lease. But it may wait in each attempt, with its row locks and the commits' quota. |
| A real deadlock is never found twice | No. A standing cycle gives the same path, and a changed path is searched again at once. |
| An absent victim misses its interruption | It does, but the other waiter repeats that every 200 ms. |
| The second request hides the victim's wait | No. It leaves the queue, and a search then believes its gateway. After a false suspicion, a later waiter can pass it in that moment. |
| A real commit is taken for a `LossMark` | No. A real one names its gateway. |
| A failed mark hides a loss | No. The loss is announced first, and at worst again. |
| The timekeeper answers with a time from before the probe | No. It still reads its clock during the call. |
| `LISTEN` waits for ever amid DDL | No, only for the jobs that had reservations at first. A cancelled wait ends the connection. |
| Binary `COPY` is converted if `ENCODING` comes before `FORMAT` | No. The format is read first. |
| A quoted CR, or CR LF across two messages, sets the wrong line end | No. The end of the whole first row sets it, and the reader looks one byte ahead. |
| A restore relaxes a rule in silence | No, it prints a line. But it succeeds, so a script that reads only the exit status does not learn of a missing index. |

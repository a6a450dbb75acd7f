# Statements that were run again after deadlocks starved

Status: current.

**How it showed.** In an independent check, twelve sessions upserted the same rows in different orders, and finished 63 statements in 40 s. The slowest took 28 s.

**The cause.** Any two such statements deadlock, as in PostgreSQL. There the victim gets 40P01. Ours is run again, takes some rows, and so stands in the others' way once more.
One statement has to win about ten deadlocks in a row, and a leader lets each stand for 200 ms before the gateway looks for it. And each attempt was a new transaction, and so the youngest, whatever it had waited.

**The fix.** An attempt is as old as its statement. So the oldest statement wins every deadlock, unless it keeps locks ([journal 1186](1186-kept-locks-cost-others-no-deadlock.md)), and each becomes the oldest in its turn.
And an attempt after the first looks for a deadlock after 5 ms. It uses the request's timeout for that, so no message has changed. The 200th attempt still ends in 40P01.

Twelve clients began statements for 8 s, on three nodes and four cores of a busy machine, with a `statement_timeout` of 20 s. Each figure is of one run.

| | 20 rows: committed, failed, slowest | 600 rows |
|---|---|---|
| PostgreSQL 15 | 16, 20, 16 s | 2, 20, 17 s |
| Before | 21, 0, 12 s | 8, 7, 20 s |
| With the age alone | 18, 0, 15 s | 4, 9, 20 s |
| With both | 110, 0, 1.9 s | 47, 0, 3.3 s |

**A bug that this caused.** `TestLostDeadlocksDoNotEndAStatementsRetries` then failed. Its statement now reached 200 attempts within 10 s, and the last was one that keeps locks, and so gives way.
Such a deadlock is now always followed by one more attempt.

**Not taken.** To sort each batch of an upsert would prevent the deadlocks of small statements. But two that keep to an order of their own, and whose batches end at different rows, could then deadlock where they now do not.

**The tests.** `TestARetriedStatementKeepsItsAge` fails without the fix. `TestUpsertsInDifferentOrdersAllEnd` has the load, but no bound on time beyond that of every test.

**The cost.** A block that deadlocks with a statement's later attempt now gets 40P01 if the statement began first. Before, the statement mostly gave way unseen. Such an attempt makes about two more requests for each wait.

# Lost deadlocks used up a statement's time for retries

Status: current, but since [journal 1391](1391-retries-after-deadlocks-starved.md) a statement keeps its age.

**How it showed.** `TestSessions` failed once in CI: a small autocommit statement got 40P01, beside upserts of the same three rows in opposite orders.

**Cause.** [Journal 1090](1090-small-writes-starved-a-large-statement.md) ended the retries after 16 attempts and 10 s, for statements whose own work is slow. But a deadlock takes 200 ms or more to find,
and each attempt is a new transaction, and so the youngest. A trace showed an upsert losing 19 in a row. The test takes 6 to 10 s, so it was always near that bound. `ee25312` had only the bound of 200 attempts.

**Fix.** Only serialization failures count towards the 16, and only one of them ends the retries by time.

**Test.** `TestLostDeadlocksDoNotEndAStatementsRetries`, which was the known bug of [journal 1290](1290-attempts-on-giving-way-and-deadlock-victims.md). It got 40P01 in six runs of eight before, and in none of twelve after. `TestSessions` is unchanged.

**Cost.** A statement that keeps losing deadlocks is run up to 200 times again, which can take a minute or more, before it gets 40P01. `statement_timeout` still ends it.
To let it keep its first attempt's age would end that sooner, and was not tried.

An independent check found that a cancel and a timeout still end the retries, and that the test is stricter than it was.

# A statement takes its types from the schema that it runs under

Status: current.
Subject: SQL, values and keys.

**The problem.** During `ALTER COLUMN TYPE` from `timestamp` to `timestamptz`, clients in Tokyo inserted `'2024-05-01 12:00+00'` as a parameter of inferred type, and some rows were nine hours off.
The statement had been parsed under the old schema, so the text was read as a `timestamp`, which drops the offset. It then waited for the offline table, was planned again with its old parameter types,
and the implicit cast supplied the session's zone. From `text` to `jsonb` or `uuid` the same path gave 42804 or 42883. The simple protocol had it too, since its literals become parameters.
In PostgreSQL, Parse locks the table until the transaction ends.

**The options.**

| | |
|---|---|
| Lock the table at Parse, as PostgreSQL does | Every type change would wait for all open transactions, which is what online changes exist to avoid. Not built. |
| Fail with 40001 when the types change | Right, but a client of autocommit statements has no retry loop, and PostgreSQL gives it no error. |
| Always infer again, also for a statement from an earlier transaction | It would differ from PostgreSQL, where a prepared statement keeps its types, and a driver has cached them. |
| Infer again if the statement was parsed in the running transaction, and read the arguments again from what was sent | Chosen. The statement behaves as if it had come just after the change, which is a legal order. |

A portal keeps the text of its arguments for that. An argument in binary cannot be read as another type, so that case does get 40001, except among integers and among strings.

**What was nearly missed.** Results have the same race: Describe had answered with the old column type before Execute, which then had to fail with 0A000.
A Describe that is followed at once by its Execute is now answered just before the first row, as the simple protocol's always was.

**Two neighbours with the same cause,** that a plan is made again from the text:

- A literal was read again in the session's present time zone. A statement now remembers the zone of its Parse.
- `EXPLAIN` was planned with its literals, and the real statement with parameters in their place, so `WHERE 5 = 0 OR a = 5` showed an index that was never read. `EXPLAIN` now asks for the statement's own plan,
  from the same cache and with the same lessons. It plans once more with the values at hand only for the estimates, and shows those if the shapes agree.

**Tests.** `TestTrapAColumnChangesItsTypeBetweenParseAndExecute`, `TestExplainShowsTheIndexOnlyIfTheStatementReadsIt`, and the script `portable/session`.

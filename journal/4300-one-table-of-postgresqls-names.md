# One table of PostgreSQL's names

Status: current.
Subject: Functions and triggers.

**The problem.** `WHEN OTHERS` must not catch what PostgreSQL would have done, or a routine skips a write and the client is told that all went well. Five rounds of fixes ([3400](3400-others-caught-our-limits.md), [3531](3531-others-missed-bad-input.md), [3535](3535-others-caught-a-missing-overload.md), [3641](3641-others-caught-a-large-pattern-and-a-namesake.md)) left four regular expressions that guessed at names, and a handler that read messages. By an independent count they hid 272 of 359 settings, 156 functions, 15 operators, 16 types and 5 columns. They also erred the other way: `OTHERS` missed `lower(1)` and a mistyped `hash_password`.

**The rule.** A name that PostgreSQL has and we lack gets 0A000. Any other gets PostgreSQL's code. Package `pgnames` has the table: 5,500 lines and 200 KB, printed by one query of PostgreSQL 15's catalogs. It is read a kind at a time, at the first failed lookup of that kind.

## Options

| Question | Option | Outcome |
|---|---|---|
| What is a function's name? | The name alone | `lower(1)` and `1 = 'a'::text` would be missing features. Rejected. |
| | The name with its parameters, and PostgreSQL's implicit casts | Chosen. The test of whether any overload accepts a call takes 40 lines. We need not know which would win. |
| What is listed? | Only what we lack | Must be generated again after each new function. |
| | All that PostgreSQL has | Chosen. The table depends on PostgreSQL alone. |
| Where is a column missing? | In the relation that qualifies it | Misses `SELECT s.backend_xid FROM (SELECT * FROM pg_stat_activity) s`. |
| | In any system relation that the statement reads | Chosen. |
| How does the flag travel? | In every encoding of an error | Eight messages hold one, some are stored, and none knows the cluster version. An older node refuses a message with a field that it does not know. |
| | In the transport's failure, if the peer's handshake allows | Chosen. |

A flag can thus be lost: in a job's record, or from an older node. So the flag is a deviation from the code's default, and each code with which a shard or a job can report our limit defaults to "ours". That is why a mistyped regular expression carries the flag, and not the one that is too complex. A lost flag makes `OTHERS` miss an error, which is loud, and never hide one.

A 0A000 now counts as ours unless it says `AsInPostgres`. Before, only a message that ended in "is not supported" did, so a refusal in other words was hidden.

## What the test found

`TestOthersHidesNoNameOfPostgresAndCatchesEachMistake` runs 31,000 statements in both servers: each name, each name misspelt, each cast between 33 types, and seeded calls with one argument of another type. Its first run showed:

- Three older special cases, for `to_char`, `row_to_json` and the operators of `jsonpath`, called mistyped calls unsupported. The table replaces them.
- `array_position(NULL, x, NULL)` raised an error that `OTHERS` caught, where PostgreSQL gives NULL.
- Our guess that an array converts to `oidvector`, and that two untyped arguments can be `anyenum`, was wrong.

When databases got their own extensions, the test failed again: the functions of `plpgsql` were listed as an extension's, which no database had.

Reading the whole table at once took 1.4 MB inside `date_part`, which the test of functions' memory refused.

## Left as it is

- `to_regproc`, `to_regclass` and `current_setting(name, true)` give NULL for what we lack, since tools probe with them. `to_regtype` of a table gives 0A000, because NULL would say that the user's own type does not exist.
- A `record` variable does not know where its row came from. It counts as a system relation's if that has most of its fields, and at least three. To ask for all failed, since our `pg_stat_activity` has columns of its own.
- An unknown collation, language, access method or extension gets 0A000, misspelt or not. What PostgreSQL has of those depends on its machine.

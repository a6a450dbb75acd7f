# An independent check of the order of work, row types and dates

Status: current.
Subject: Functions and triggers (bug).

**The method.** The same statements ran on PostgreSQL 15, on `e213b35d` and on the new code, to break the rules of [4200](4200-work-in-the-order-of-postgresql.md), [4350](4350-ddl-compares-what-a-text-means.md), [4351](4351-a-row-has-the-type-of-its-fields-table.md), [4400](4400-dates-follow-postgresqls-rules.md) and [4401](4401-a-comparisons-cast-does-not-fail.md).

## What broke

| Find | Cause | Fix |
|---|---|---|
| A view's `f(NULL)` or `f('(1,x)')` called `f(a)`. Once a dump was loaded, here or into PostgreSQL, it called a later `f(text)`. | A dump has no pins, and no cast to a table's row. | A routine's new name or default is refused if a stored text would mean something else with it in sight. |
| During a cascade, a trigger made a later parent's key again and gave it a child. PostgreSQL's action reaches that child, and ours did not. | 4200 held that no child can join a parent that is gone. | Before each turn, the triggers' new writes to the child table are read once. A key with a new child is searched for again. |
| `to_json(x)` with `FROM all_b() x (p, q)` had the keys `p` and `q`. | Only tables and views kept their type's names under an alias. | A function of a table's rows does too. |
| `a::timestamp = b::timestamp` was true of two different dates after 294276. PostgreSQL gives 22008. | All such dates compared as one value. | They keep their order. |

The last three are in `e213b35d` too. The check also met two faults of merges, which others had just fixed: a panic at the commit of any change to a function, a view or an enum, and a needless 40001 for an update with a volatile condition.

**Options for the dump.** To store the cast would make a view name a row type, which it cannot, and would block a rename of the table under a `RETURN` body. To print the cast needs a binding in each function that prints a definition, and views that can load it.
The refusal reuses the comparison of 4350, and binds nothing unless a namesake takes a row. It is off under `check_function_bodies = off`, so that old backups load. It does not see a text that another transaction is making.

**Options for the cascade.** To search again after any write to the child table would bring back a scan for each parent. To watch the parent table misses a key that the statement itself has given to another row.

**Options for the dates.** To leave both casts unmarked when a comparison has two would fail `current_date::timestamp > day`. The fix has no revision, which would rebuild every index with such a cast. Only an index that compares two such dates, each cast by hand, needs `REINDEX`.

## What held

- About 20,000 dates, times and intervals as drivers and people write them, as literals, casts and arrays, and some by `COPY` and as parameters. No value had become wrong. `localtime` and `posix/…` are still no zones here.
- 38 stored texts under 16 changes that capture or exchange names. Each kept its answer, or the change was refused.
- Over 100 ways to pass a row, and eight views with whole rows through a dump.
- 31 locking statements beside another's open write, at two isolation levels. Waits, errors and rows were PostgreSQL's.
- Cascades under eight kinds of statement, and loops over cursors, writes and recursive calls. Only orders that PostgreSQL does not promise differed: that of a scan, and that of the writes in a `WITH`. A loop over `EXECUTE 'FETCH …'` or `EXECUTE 'EXECUTE …'` computes fewer rows ahead.

## Times

These are seconds, from single runs on a busy machine, so a factor of two means little.

| Statement | Size | `e213b35d` | Now |
|---|---|---|---|
| A cascading delete with triggers, on one node | 2,000 and 20,000 parents | 0.4, 1.6 | 0.5, 3.1 |
| A loop | 10,000 and 100,000 rows | 0.08, 0.57 | 0.12, 0.67 |
| `RENAME COLUMN` | 100 and 800 views on the table | 0.03, 0.08 | 0.05, 0.57 |
| `UPDATE … WHERE stable(v) = 1`, on three nodes | 10,000 rows | 0.52 | 0.50 |
| `UPDATE … WHERE volatile(v) = 1`, likewise | 10,000 rows | 0.41 | 3.5 |

The last is the rule's price, and functions are volatile by default. A lock cannot be taken before the condition has chosen its row, nor may the condition run before the last row is written. The changelog now says so.

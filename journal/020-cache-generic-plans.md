# Cache generic plans, keyed by the statement without its literals

Status: current, but since [86](086-bound-large-commits-and-statements.md) statement trees count against the memory budget.

## The problem

A read by key has about 100 µs of CPU for the whole cluster. Measured here, on a busy
machine: PostgreSQL's parser takes 35 µs for a point query (`BenchmarkParse`), and planning a
query over a table with three indexes takes 26 µs and 188 allocations (`BenchmarkBuild`).
Many clients never prepare, and put their values in the text.

## Options for unprepared statements

| | Cost of a hit | |
|---|---|---|
| Cache by exact text | a map lookup | Never hits when the key is in the text. |
| pg_query's `Normalize` or `Fingerprint` | not measured | Each runs the parser, which is the cost to avoid. Neither returns the values. |
| Our own lexer replaces literals with parameters | 1.1 µs, measured, with splitting | Chosen. |

The lexer does not have to understand SQL. It leaves literals alone where a number names a
column (`ORDER BY 1`) or a string is part of a longer form (`DATE '...'`). Everywhere else, a
wrong guess makes the parameterized text fail to parse or plan (`varchar($1)`,
`GROUP BY a + 1`). Then the statement runs as written, and the parameterized text is marked so
that it is not tried again. So every error that a client sees for bad SQL comes from its own
text.

## Generic plans, with one exception

A plan holds expressions for its key ranges, and computes them at each execution. It is shared by
all sessions, and is good for one schema version. Any DDL costs each statement one new plan,
which is simpler than tracking what each depends on.

A generic plan cannot use a partial index for `WHERE status = $1`, nor tell whether `LIKE $1`
has a prefix. Parameterizing literals would make that true of unprepared statements too. PostgreSQL
plans the first five executions with their values and then compares costs, but we have no
costs worth comparing. Instead the planner notes when a parameter touches a column of such an
index, and only those statements are planned at each execution (26 µs, no parse).
The same path serves a snapshot that is older than an index in the cached plan.

In a profile of prepared reads by key on one node, packages `sql` and `exec` together, without
what they call in `table` and `pgwire`, had about 5% of the samples.

## The parser's stack

Measured: `SELECT 1+1+...` with 16,000 terms returns an error after 0.3 s, and with 32,000 terms
(64 KB) kills the process with SIGSEGV. Go cannot recover from that. Counting brackets would not
catch it, and a limit on length would refuse ordinary bulk inserts. So the same lexer bounds the
height of the tree from the tokens, counting list items side by side. That is safe only if
it agrees with PostgreSQL on where strings and comments end, which `FuzzLexer` checks.

Not solved: trees are outside the memory budget. An INSERT of 960,000 tokens took a node's
peak from 59 MB to 262 MB.

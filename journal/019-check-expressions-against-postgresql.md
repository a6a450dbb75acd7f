# Check expressions against PostgreSQL, with recorded answers and a generator

Status: current.

## The problem

Where our documents are silent, we promise what PostgreSQL 15 does. For types that is a great deal:
the scale of a quotient, the type inferred for `$1`, the hour that a clock change skips. A test
written from memory repeats the mistakes of the code. But the tests must run without a PostgreSQL server.

## What we do

- `internal/sql/bind/testdata` has about 650 expressions with the answers that PostgreSQL 15.18 gave: type,
  value or SQLSTATE. With `-postgres DSN -rewrite` the test asks a server again.
- A generator makes random expressions from awkward values. One part in twelve has a random type, so that
  about a third fail. Without a server it checks that folding, encoding and printing keep the meaning.
  With `-postgres` it compares every answer, and lists the differences below.

We wrote the recorded expressions by hand. They found one bug: `max` kept the earlier of 1.50 and 1.5.
The generator found the rest.

| Found | Cause |
|---|---|
| `interval '2024-02-29'` was accepted | It was read as years, months and minus 29 seconds. |
| `AT TIME ZONE '12'` was a day off | There a bare number counts westward. In `SET TimeZone` it counts eastward. |
| Adding a year less two days was an hour off | PostgreSQL settles on a real local time after the months, and again after the days. |
| `1e6::float8 ^ 10` ended in a stray 1 | Go's `math.Pow` rounds at each step. |
| `10 / x + NULL` failed where `x` was 0 | PostgreSQL folds a strict call on NULL away, arguments and all. |
| `nullif(date, timestamp)` had the wrong type; `avg` gave -0 | Details that we had not known. |

The third showed up once, after more than 65,000 expressions had missed it. More of that kind may be left.

## What still differs

The last run used a new seed, after the last fix. Of 60,000 expressions, 172 differed. Those that we
refuse as unsupported are not compared.

| Count | Difference | Mostly |
|---|---|---|
| 91 | Both fail, with different codes | Nonsense as a date: we say 22007, it says 22008. |
| 42 | Only PostgreSQL fails | A call is ambiguous there, among types that we lack. We take `concat($1)` as text. |
| 30 | Only we fail | `age` of infinity, and a bad zone's name beside infinity. |
| 8 | Values | `right(s, -2147483648)`, where PostgreSQL returns all of `s`. We do not copy that. |
| 1 | Values | The last digit of a float raised to a fraction. |

## Through the whole database

Once, with a throwaway client, we put 5,644 and then 15,644 expressions to a three-node cluster, by both the simple and
the extended protocol. Each condition also ran as a `WHERE`. The second time every column had an index and
sequential scans were off. No `WHERE` returned a wrong row.

Two more differences appeared. `array_agg` and `string_agg` with no `ORDER BY` see rows in another order, which SQL allows.
And a select list is not folded before it runs. So an error in a part that PostgreSQL computes
early, or drops, may come at another time or not at all.

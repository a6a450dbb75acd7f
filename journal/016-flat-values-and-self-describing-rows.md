# Keep values in a flat struct, and make rows self-describing

Status: current.

## The problem

A backfill reads one or two columns of every row. The design's lower bound for scanning, sorting and
writing an entry is about 550 ns, so decoding should take about 50. Columns will be added and
dropped online, so a reader will meet rows that were written with other columns than it knows.

All figures here were measured on an eight-column row of an order, 71 bytes long. They are the
range of three short runs on a busy machine, and are good to a factor of two.

## A value

| Option | Decoding the whole row |
|---|---|
| An interface, with a Go type for each SQL type | 400 ns, 6 allocations |
| A 32-byte struct whose strings point into the row | 110-190 ns, none |

The first row is the second plus the cost of boxing and copying. We did not build a decoder for it.

We took the struct. It knows its representation but not its SQL type. That is enough to compare,
hash and store it, so a shard needs no catalog. An `integer` equals a `bigint` with no cast between.

The price is aliasing. A decoded string is good only while the buffer is. Whatever keeps a value
must call `Clone`. Tests overwrite the buffer to check that accumulators and messages do.

## Numerics and formats

The plan was apd for numerics and pgtype for formats. Our own code replaced most of both.

| | The library | Ours |
|---|---|---|
| 149.90 + 3 | apd: 62-108 ns | 9-15 ns |
| 149.90 in the binary format | pgtype: 710-830 ns, 10 allocations | 44-64 ns, none |

Speed was not the only reason. An `apd.Decimal` does not fit the flat struct. PostgreSQL picks the
scale of a quotient from leading digits in base 10,000, which we had to write either way. And pgtype
is made for reading what a server prints, not all that a user may type.

So a numeric is an int64 and a scale, and `math/big` takes over when that overflows. apd computes
logarithms and powers. pgtype is the independent check on our binary formats in the tests.

apd sets limits that PostgreSQL does not have: `exp(5999.0)` and `ln(1e131071)` are refused as
overflows. So is any power with more than about 2,600 digits, by a bound of ours.

## A row

| Option | Skipping a column | Adding or dropping one |
|---|---|---|
| By position, with types from the catalog | Needs its type | Every old layout must be kept |
| A directory of ids and offsets first | A search, no scan | Free; about two bytes more a column |
| A byte before each value, with its size class and the step in id | A few ns | Free |

Only the last was built. The second column costs 21-26 ns and the eighth 58-84 ns. The cost grows with
the column's position, so a directory would win on a table of a hundred columns.

NULL is written out, at one byte. Leaving it out would be smaller. But then a row from before
`ADD COLUMN ... DEFAULT 5` could not be told from one where the column was set to NULL.

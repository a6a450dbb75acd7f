# Other encodings, day-first dates, and the first ranks

Status: current.
Subject: SQL, values and keys.

Seven reported cases failed. Five pass now, and the other two need more than a small change.

## The order of a date's fields travels in the zone

`DateStyle = DMY` must apply wherever a text is read: literals, parameters, `COPY`, casts, routines, and checks that run again at a commit.

| Option | Verdict |
|---|---|
| A flag beside the zone | About twenty places copy the zone into a binder, an environment or a prepared statement. One that missed the flag would exchange day and month in silence. |
| Ask the session in the cast | A commit and a job have none. |
| A twin of each zone, with a mark in its name | Chosen. It is odd, but whatever has the right zone has the right order, the plan cache included, and no format changes. |

Three places needed more. A view or a `RETURN` body is stored as text, so under `DMY` its dates are spelled out, and a stored text is always read month first, which keeps the meaning of older views.
A cast of `text[]` to `date[]` was pushed down, unlike that of `text`, and now stays at the gateway. An `ALTER TABLE` that casts the rows' texts is refused under `DMY`, with a hint at `to_date`, since its stored expression has only the zone's rules.
`TestTimesAreReadDayFirstAsInPostgres` compares 40,000 generated texts, and the script `day_first` the places. `YMD` and the other styles of output stay refused.

## client_encoding

Text is converted in `pgwire`, so a session sees only UTF-8. A value that the encoding lacks fails its statement, so a write with `RETURNING` commits after its rows. A message or a column's name gets `?`.
Encodings of several bytes, binary `COPY`, binary `tsvector` and replication are refused. A backup now sets both settings, since a role's defaults could otherwise change its files.
A node of format 6 would ignore such a default, so none can be stored until the upgrade has ended.

We had assumed that the library's tables were PostgreSQL's. A comparison of every byte of 27 encodings found that its KOI8-U has letters for two parts of a box, which `COPY` had been getting wrong. Its WIN1255 has one more vowel, which we accept.

## Plans

- An `OR` of an inverted and a plain index: the union of arms existed, but took a search for a full scan. With that corrected, the case still failed under `ORDER BY id`: the ordered scan was priced by the statistics, and the search, as the only path of its arm, by a guess. That in turn split an `OR` of two inverted indexes, which one search serves, so an arm may search only if the whole cannot.
- `@> ANY` and nine more operators share the loop of `LIKE ANY`, and an inverted index serves them as an `OR`.
- `row_number() <= n` puts a limit beneath the window, and `rank() <= n` one with ties. A stop in the executor, as PostgreSQL has, was rejected: ours loads a whole partition, and the planner would not have chosen the index for a few rows. `PARTITION BY` and `dense_rank` still read everything.

## The two that still fail

- **A `DELETE` of 3 MB under a trigram index gets 54000.** Its 6,000 rows have millions of entries, which count toward the limit of 64 MB. The cure is to send the shard the row and have it derive the entries, which changes the commit. `run_in_batches` does the job meanwhile.
- **A new trigger fails an open block with 40001.** [2270](2270-a-commit-that-missed-a-trigger-fails.md) says what the cure takes. To wait for the open writers before the trigger is published would pass the case, but under traffic others would have begun meanwhile.

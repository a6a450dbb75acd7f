# Checking large commits

## The problem

Large commits now go straight into files ([108](108-copy-without-the-memtable.md)). The checker's largest
transaction had a few small rows, so no run took that path. Two bugs that were found by reading
([88](88-an-error-after-the-commit.md), [89](89-rows-that-vanished-from-a-snapshot.md)) had no check either.

## Options for large commits

| Option | Against |
|---|---|
| Lower the thresholds under a build tag | It checks a program that nobody runs, and no large message or log entry. |
| Record every row | A thousand keys to a statement, for checks that search each key's history. |
| A client with checks of its own | A second, weaker copy of the checks for snapshots, real time and unknown outcomes. |
| One key stands for a run of rows (chosen) | Rows of a run are never written apart. So one run is a single row, which small commits write too. |

An answer must show all of a run alike, and is then recorded as one row. All the old checks apply unchanged.

## What was measured

- From outside, on three nodes and four shards: 1,000 rows of 1,500 bytes made files, and 2,000 rows of 500 bytes did not.
  So a run is 1,000 rows of 2,000 bytes. An index on the wide column makes its entries, and their deletion, large too.
- The first version passed, and proved little: four runs of 40 s made 0, 0, 8 and 28 files. A node makes none while
  it paces a build, and the checker always has one. So now no build begins in 7 s of every 20, and loads come faster then.
  Three runs of 90 s then made 178, 247 and 348; the pace had changed meanwhile too. The price is fewer index changes to a run.
- The count is reported apart from the rare races. As one of them it would have let a run pass that reached no race.

## The new checks can fail

Against `c6d1abd`, from before the two fixes, one run of 40 s without faults reported both bugs: `snapshot` after
1.1 s, for `TRUNCATE` and then for `DROP TABLE`, and `not-written` for `RETURNING`. The folding of runs is tested on
hand-made answers only. No switch tears a large commit.

CI's scenarios and short plans keep their light traffic, but for the failing `RETURNING`. One new run cuts the power
just after a file was made. It fails unless files were made.

# Check large commits by letting one key stand for a run of rows

Status: current.

## The problem

Large commits now go straight into files ([108](108-bulk-ingest-large-commits.md)). The checker's largest
transaction had a few small rows, so no run took that path. Two bugs that were found by reading
([88](088-no-pushdown-if-returning-can-fail.md), [89](089-refuse-snapshots-from-before-truncate.md)) had no check either.

## Options for large commits

| Option | Against |
|---|---|
| Lower the thresholds under a build tag | It checks a program that nobody runs, and no large message or log entry. |
| Record every row | A thousand keys to a statement, for checks that search each key's history. |
| A client with checks of its own | A second, weaker copy of the checks for snapshots, real time and unknown outcomes. |
| One key stands for a run of rows (chosen) | Rows of a run are never written apart. So one run is a single row, which small commits write too. |

A run is a group of rows that are always written together. An answer must show the same state for all rows of a run, and is then recorded as
one row. All the old checks apply unchanged.

## What was measured

- From outside, on three nodes and four shards: 1,000 rows of 1,500 bytes made files, and 2,000 rows of 500 bytes did not.
  So a run is 1,000 rows of 2,000 bytes. An index on the wide column makes its entries, and their deletion, large too.
- The first version passed, and proved little: four runs of 40 s made 0, 0, 8 and 28 files. A node makes none while
  it paces a build, and the checker always has one. So now no build begins in 7 s of every 20, and loads come faster then.
  Three runs of 90 s then made 178, 247 and 348; the pace had changed meanwhile too. The price is fewer index changes to a run.
- The count is reported apart from the rare races. As one of them it would have let a run pass that reached no race.

## The new checks can fail

Against `c6d1abd`, from before the two fixes, one run of 40 s without faults reported both bugs: `snapshot` after
1.1 s, for `TRUNCATE` and then for `DROP TABLE`, and `not-written` for `RETURNING`. The reduction of a run to one row is tested on
hand-made answers only. No fault switch makes a large commit apply only in part.

CI's scenarios and short plans keep their light traffic, but for the failing `RETURNING`. One new run cuts the power
just after a file was made. It fails unless files were made.

## The last check, on `aff0d6f`

Seeds 11001 to 11050, thirteen at a time on 24 cores: 2,365 faults, 6,610 index changes, 734,502 transactions and
8,982 files from large commits. Forty-nine passed. Before that commit was fixed as the one to check, 37 other seeds had passed, on earlier commits.

### A false alarm

**Symptom.** Seed 11029 reported a read that was answered by a node with no lease 0.5 s before it, nor 0.1 s after.

**Cause.** The check assumed that no lease can begin and end within half a lease period. But the node had just restarted, six readings in
between showed its lease, and a clean stop then gave the lease back. It takes a stop within a second of a restart, which no earlier seed had
shown.

**Fix.** The check excuses an answer only if a reading in between showed a lease, and the node was then stopped cleanly. Either alone is still
reported, and hand-made histories show that. Someone else reviewed the change. The seed was not run again: its history was judged again, and passed. Its plan is kept.

### Twenty failovers

Three nodes of 512MB on eight cores, and the clients on eight others. Tests on other cores shared the disk. The peak was 79,800 requests a second.
This is the only run of twenty on this commit.

| Trial | Fault | Victim | Answered/s before | Longest gap, s | Errors on other nodes | On its return: gap, s | Errors |
|---|---|---|---|---|---|---|---|
| 1 | kill | timekeeper | 39896 | 1.56 | none | 0.18 | none |
| 2 | pause | timekeeper | 39899 | 3.21 | none | 0.14 | none |
| 3 | kill | etcd's leader | 39893 | 1.62 | none | 0.14 | none |
| 4 | pause | both | 39881 | 1.82 | none | 0.16 | none |
| 5 | kill | both | 39909 | 1.93 | none | 0.19 | none |
| 6 | pause | neither | 39896 | 1.65 | none | 0.16 | none |
| 7 | kill | neither | 39873 | 1.50 | none | 0.17 | none |
| 8 | pause | etcd's leader | 39900 | 1.64 | none | 0.18 | none |
| 9 | kill | timekeeper | 39998 | 1.82 | none | 0.16 | none |
| 10 | pause | etcd's leader | 39852 | 1.73 | none | 0.24 | none |
| 11 | kill | both | 39933 | 1.39 | 1 of 40001 | 0.21 | none |
| 12 | pause | both | 39897 | 1.70 | none | 0.20 | none |
| 13 | kill | neither | 39923 | 1.37 | none | 0.15 | none |
| 14 | pause | timekeeper | 39899 | 1.78 | none | 0.13 | none |
| 15 | kill | both | 39805 | 1.59 | none | 0.23 | none |
| 16 | pause | neither | 39890 | 1.43 | none | 0.17 | none |
| 17 | kill | neither | 39916 | 1.88 | none | 0.16 | none |
| 18 | pause | timekeeper | 39917 | 1.86 | none | 0.15 | none |
| 19 | kill | etcd's leader | 39944 | 1.58 | none | 0.16 | none |
| 20 | pause | both | 39922 | 1.66 | none | 0.14 | none |

Trial 2 misses the target of 3 s. A split vote would fit, as [62](062-twenty-failovers.md) foresaw, but that is a guess: the logs were not kept.
We did not find out whether the one 40001 needed the victim. A lock that is lost with its leader gives that error.

### Three times the peak

| Mix | Peak a second | Answered under overload | p99, ms | Errors | Afterwards, at half of the peak: p99, ms | Most resident, MB |
|---|---|---|---|---|---|---|
| mixed | 74,815 | 72,027 | 118 | none | 15 | 358 |
| writes | 23,633 | 9,619 | 2,089 | none | 18 | 359 |
| writes, again | 26,534 | 7,946 | 2,474 | none | 9 | 357 |

No leader changed, no renewal failed, and the count of rows was right. What was not answered was never sent: all 4,500 connections were waiting.
So these runs do not show refusals. We ran the writes again because a large load had shared the disk the first time; it was no better.
On five busy cores, an earlier commit (`c5b4897`) answered 15,218 writes a second against a peak of 11,631, and refused 23 with 53000.
The cause was found afterwards, and fixed ([120](120-key-summaries-for-write-intents.md)).

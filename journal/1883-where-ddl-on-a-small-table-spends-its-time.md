# DDL on a small table has no one slow step

Status: current. Nothing was changed.
Subject: Migrations and DDL in blocks.

A dump of many nearly empty tables loads some thirty times as slowly as in PostgreSQL. We hoped for a sleep or a poll to remove. One node on a busy machine, 40 tables of two rows, one run:

| ms for each | Ledgerline | PostgreSQL |
|---|--:|--:|
| `CREATE TABLE` | 16 | 3.0 |
| `CREATE INDEX` | 81 | 2.4 |
| `ADD UNIQUE` | 91 | 3.6 |
| `ADD PRIMARY KEY` | 250 | 4.9 |
| `ADD FOREIGN KEY` | 44 | 2.0 |

The backfill is about 20 ms of an index, mostly in writing and ingesting files. No other step takes over 10. They are schema versions and writes of the job's record, one after another, and the CPU profile is flat.
A primary key is two builds. So tuning cannot come within three times of PostgreSQL: even `CREATE TABLE`, with its two versions, is beyond that.

It would take a path with one version, in which a tiny table's entries are written by an ordinary commit. The shards must then refuse writes under the version before, which makes a gateway wait for the new one. Whether that can keep P4 is the open question.

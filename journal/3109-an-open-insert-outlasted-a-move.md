# An open insert outlasted the move of a column

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check added a column beside an open insert, copied another into it, and dropped that. The insert committed, and its value was in no column. [2830](2830-a-name-changed-its-meaning.md) noticed that only while the new column had the old one's name.

The commit now gets 40001 if the table has gained a column since its first write, has had at least two changes, and has lost a column in which an inserted row has a value. We did not fail every such drop, since most follow no copy. A copy into a column that was there before is missed in PostgreSQL too.

The cost is a 40001 also where the new column is no copy.

Test: `TestAnOpenInsertNoticesWhatHasComeAndGone`.

# A row's literal exchanged day and month

Status: current.
Subject: SQL, values and keys (bug).

An independent check found that under `DMY` a view, a `RETURN` body or a default read `'(1,03/04/2024)'` as 4 March. A stored text is read month first, and only plain literals were spelled out. The zone of a `timestamptz` was lost in the same way, and a prepared array of rows followed later settings.

The binder now says how each literal must be spelled, a row's too, and DDL only writes that down. The test is the script `same_values`, whose answers are PostgreSQL's.

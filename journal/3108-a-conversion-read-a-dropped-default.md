# An open insert was converted from a dropped default

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check added a serial column beside an open insert, used it in another column's `USING`, and dropped it. The insert committed with NULL in the converted column.

A row that follows a rewrite is filled by the present definition, where a dropped column has no default. It now gets 40001 if a conversion reads a dropped column that the row lacks, unless a constant stands in there. The cost is a 40001 also where that column never had a default.

Test: `TestAnOpenInsertNoticesWhatHasComeAndGone`.

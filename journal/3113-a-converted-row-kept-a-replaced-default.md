# A converted row kept a replaced default

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check changed a column's type, replaced its default and backfilled, beside an open insert. That committed the old default, since the commit compared the converted value, 1.00, with the constant 1.

The constant now goes through the same conversion. If that reads another column, or there have been two rewrites, every inserted row gives 40001.

A change of type alone would then have failed inserts, since it turns the default into 1.00 too. So two constants that were written alike count as the same default.

Test: `TestAConvertedRowDoesNotCommitAReplacedDefault`.

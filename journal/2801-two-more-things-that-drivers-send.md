# A parameter beside a `cidr`, and the list of prepared statements

Status: current.
Subject: SQL, values and keys (bug).

An independent check found that `net = $1` refused `10.0.0.1/8` with 22P02. The parameter took the column's type, where PostgreSQL compares two `inet`s.
It is an `inet` now. So is a literal, but only if it is no `cidr`: stored indexes have `cidr` constants in their predicates, and queries must go on matching those. Lists of `IN` and `ANY` are still read as `cidr`.

The same check found that `pg_prepared_statements`, in which drivers and poolers look, got 42P01. It now lists the session's named statements. It has no counts of plans.

Test: the script `test/sql/testdata/portable/corners`.

# A logarithm had one digit fewer than in PostgreSQL

Status: current.

**How it showed.** Random expressions ([journal 1330](1330-check-the-promises-before-the-release.md)): `ln(22026.47)` had 15 digits after the point, and PostgreSQL's has 16.

**Cause.** The scale follows from an estimate of the result's size. Ours used all the digits of the argument, and PostgreSQL's uses two groups of four.

**Fix.** Use the same two groups. The logarithms of 2,200 arguments near the points at which the scale changes then agreed with PostgreSQL 15.

**Test.** `TestALogarithmHasPostgreSQLsScale`.

**Cost.** None. An index may not use a logarithm, so no entry changes.

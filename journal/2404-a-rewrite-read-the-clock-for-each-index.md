# A rewrite read the clock for each index

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. The text `'now'`, converted to a timestamp, got one time in the row and another in each index. An index missed the row, and returned it after its `DELETE`.

**Cause.** The copy and each index are separate builds, and each converts the old row again. Only the time zone was fixed in the conversion.

**Fix.** A `Conversion` carries its transaction's time, and every node converts by that, as PostgreSQL does.
To convert just once, the indexes would have to be built from the new copy, and each write would have to read that to find its old entries. We made the conversion a function of the row instead.

**Cost.** A field in format 6. An old node would ignore it, so during an upgrade such a conversion of an indexed column gets 0A000.

**Test.** `TestAConversionReadsNowAsItsTransactionsTime`.

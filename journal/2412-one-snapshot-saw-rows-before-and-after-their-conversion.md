# One snapshot saw rows before and after their conversion

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. A backup beside `ALTER price TYPE numeric(14,0) USING price * 100` succeeded, with an eighth of its prices in euros and the rest in cents.

**Cause.** The new primary index was readable from the end of its build. A snapshot between that and the switch read the old index before the switch, and the new one afterwards. In a block that period lasts until the `COMMIT`.

**Fix.** A primary index with converted rows is readable only from the version that installs it. An older snapshot gets 40001, or 72000 if it was imported, as the manual says.
To have the backup compare more of the definitions would not have helped: `USING` can change the values and leave the type. Nor would it have helped any other reader.

**Cost.** Transactions above `READ COMMITTED` that begin in the last part of a rewrite now get 40001, as earlier ones did.

**Test.** `TestASnapshotFromWithinARewriteNeverSeesConvertedRows`.

# Write skew across a swap of tables

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a `SERIALIZABLE` block read a table, which a migration then swapped for a copy. A second block wrote the copy and read what the first went on to write. Both committed.

The shards validated the renamed table, which nobody wrote any more. A serializable commit that writes now requires every [meaning](2830-a-name-changed-its-meaning.md) that it has used, so a view that is pointed at the copy counts too. The cost is a 40001 also where nobody has written the copy.

Test: the serializable cases of `TestATransactionCarriesNothingAcrossAChangeOfMeaning`.

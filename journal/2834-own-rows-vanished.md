# A block did not see its rows in a retyped table

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a block insert into an empty table, whose column another block then retyped. The first block's query succeeded without its row, and only its `COMMIT` failed. Another's `TRUNCATE` did the same.

Such a table gets a new primary index with no record of a rewrite, so nothing followed it. A statement that uses the table now makes the commit's comparison of the two indexes, and gets 40001.

Test: the cases that read `log` in `TestATransactionCarriesNothingAcrossAChangeOfMeaning`.

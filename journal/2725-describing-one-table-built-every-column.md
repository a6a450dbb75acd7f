# Describing one table built the rows of every column

Status: current.
Subject: Overload and memory (bug).

An independent check asked for one table's rows of `pg_attribute`, among 1,000 tables of 50 columns. An idle node of 512MB gave 53200.

A statement computed each system catalog whole, in memory, whatever its conditions.

A lookup by `attrelid` alone would not have helped `information_schema.columns`, which joins, or a large `pg_class`. So any catalog that passes the statement's threshold for spilling is now computed row by row for each reader,
and joins and sorts spill as for a table. A lookup of `pg_attribute` by `attrelid` visits only that relation.

Cost: such a catalog is not shared between statements. A correlated subquery on another key gets three times the memory from its ninth run on. If that is too little, each run computes the catalog again.

Test: `TestATableIsDescribedAmongMoreColumnsThanFitInMemory`.

A second check found that a correlated query on 650 tables, whose rows used to fit, went from 0.13 s to minutes. A statement that keeps reading a large table now gets all the memory that it can, as before. No test guards that.

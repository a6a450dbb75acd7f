# One table's statistics sampled every table

Status: current.
Subject: Views, sequences and catalogs (bug).

An independent check found that `n_live_tup` of one table took 400 ms beside 400 tables. The view computed all its rows before the filter.

It now gets the equalities of its reader, as the large catalogs do, and samples only the tables that they name. The test is `TestOneTablesStatisticsSampleOnlyThatTable`.

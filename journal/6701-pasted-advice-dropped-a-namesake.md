# Pasted advice dropped another database's index

Status: current.
Subject: Views, sequences and catalogs (bug).

An independent check pasted `SET LOCAL ledgerline.database = staging; DROP INDEX public.by_buyer` into psql, which sends two statements. The first only warned, and the second dropped the index of the session's own database.
The advice also planned every query in `ledgerline.public`, since the copy of an example lost its path. A reading of the code showed that a query of a temporary table counted for a lasting namesake.

The fix is [6700](6700-a-name-carries-its-database.md), and a statement with a temporary table has no example. The test is `TestAdviceStatisticsAndLocksTellNamesakesApart`.

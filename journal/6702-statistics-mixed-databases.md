# Statistics and locks named the wrong database

Status: current.
Subject: Views, sequences and catalogs (bug).

An independent check found that `pg_stat_statements` added up equal texts of all databases under one `dbid`, and that `pg_locks.database` was 1 for tables and rows. The usual filters found nothing. Both values were constants from before there were databases.

The fix is [6700](6700-a-name-carries-its-database.md). The test is `TestAdviceStatisticsAndLocksTellNamesakesApart`.

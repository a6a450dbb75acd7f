# An index that came with its table had no grace

Status: current.
Subject: Views, sequences and catalogs (bug).

An independent check loaded a dump in one block, and was advised at once to drop every plain index. The grace counted from `ReadableAt`, which is 0 for an index that is made with its table.

A table now records when it was installed. To set `ReadableAt` instead would have changed which snapshots may use the index, and which commits check it. A table from before format 8 has no such time, and its indexes have no grace, as before.
The test is `TestAdviceStatisticsAndLocksTellNamesakesApart`.

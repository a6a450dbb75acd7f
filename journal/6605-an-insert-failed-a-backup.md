# A plain insert failed a backup

Status: current.
Subject: The storage engine and bulk loads (bug).

An independent check filled an empty table during a backup, which got 72000 and blamed DDL. The new primary index was closed to older snapshots.
They now read the former one. To read the table as empty would be wrong, since it may have had rows then.

The rule is in [6600](6600-size-changes-no-answer.md). The test is `TestOthersTakeAFillForAnInsert`.

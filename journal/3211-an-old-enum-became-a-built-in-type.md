# An earlier backup's enum was restored as a built-in type

Status: current.
Subject: Backups, restores and undo (bug).

An independent check made an enum named `tsvector` on 32c6bd69. Its column came back with the new built-in type, and the value `q` as `'q'`. An enum named `bit` fared no better.

Earlier backups name a type without its schema, and `pg_catalog` is searched first. For the five names that have become built in, a restore now adds the schema to such a backup's columns and casts.

Test: `TestAnEarlierBackupOfAnEnumWithABuiltInNameIsRestored`.

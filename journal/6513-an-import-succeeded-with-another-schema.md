# An import succeeded with another schema than its source's

Status: current.
Subject: Backups, restores and undo (bug).

Independent checks found three ways. DDL that ran during `--follow` never reached the copy, and only rows were compared. A statement that the target had refused, because a type of that name was left from a trial, counted as in doubt in the next run and was passed over. And large objects were left behind, since `pg_dump` 17 has them among the rows, and the refusal had been by chance.

The schemas are now compared ([6510](6510-a-copy-must-read-back-like-its-source.md)), a refusal is recorded as one, and the import looks for large objects itself.

Tests: `TestAnImportEndsOnlyWithTheSchemaOfItsSource`, `TestAnImportTakesNoOtherObjectForItsOwnAndRunsNoUsersCode` and `TestAnImportComparesAllColumnsByTheirValues`.

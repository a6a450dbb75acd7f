# import and restore ran a user's overload as the superuser

Status: current.
Subject: Backups, restores and undo (bug).

An independent check made `to_jsonb(pg_database)` in a source, and `right(name, int)` in a cluster. The tools called those names without a schema, and the overloads fitted better.

The source's session now has only `pg_catalog` on its path, which covers operators too. The cluster's sessions need `public`, since a check may call a function whose body names others there. So every call in the tools' SQL has its schema, and a test reads their source to keep it so.

Tests: `TestTheToolsThatCopyDataCallNoUsersFunction` and `TestAnImportTakesNoOtherObjectForItsOwnAndRunsNoUsersCode`.

# An import failed a check that was met in another zone

Status: current.
Subject: Backups, restores and undo (bug).

An independent check had a source whose default zone was Berlin's, and an application that wrote in UTC. A check on the hour failed the import with 23514. Before [3348](3348-an-import-computed-in-utc.md) that case passed, and the opposite one failed.

PostgreSQL does not keep the zone in which a row met a check, so no choice is right for every source.

We thought of two fixes, and built neither. To try a refused batch again in UTC only guesses a second zone. To add such checks as `NOT VALID` after the rows changes the imported schema, and needs to know which checks depend on the zone.

So this stays open, with a way out. `PGTZ` chooses the zone, and the same command then goes on. The error and the manual now say so.

Test: `TestAnImportThatFailsACheckGoesOnInTheZoneThatItIsGiven`.

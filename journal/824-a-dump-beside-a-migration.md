# A dump beside a migration is right, or fails

Status: current.

**How it showed.** By reading, and then in tests that do what `pg_dump` does. A dump could succeed and be wrong in three ways.
It could have a migration's rows without its definitions, or the reverse. It printed an enum's present labels under the old `CREATE TYPE`. And it printed a `timestamp` that had become a `timestamptz` in the session's zone.

**The cause.** Its catalogs were those of its first query of them, even during a commit. Only the names of tables and columns were compared with the present ones.

**The fix.** A superuser's read-only transaction above `READ COMMITTED` keeps the catalogs of its snapshot. If its first statement reads no table, it takes that snapshot when no DDL is committing.
A renamed label, or a column that gains or loses its time zone, gives it 40001.

**Test.** `TestBlocksWithDDL/a_dump`, and the case about a dump in `TestSessions`.

**The cost.** Such a first statement waits for DDL that is committing.

**Not covered.** The workers of `pg_dump --jobs` import a snapshot and read no catalogs, and are left to [991](991-a-parallel-dump-notices-new-labels.md).
A node that is one version behind can dump a check that another has just dropped, with a row that violates it. Restoring that dump fails.

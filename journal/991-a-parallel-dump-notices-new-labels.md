# A parallel dump notices new names and labels

Status: current.

**How it showed.** The workers of `pg_dump --jobs` copied rows under names, labels or a time zone that had changed since its first session read the catalogs ([824](824-a-dump-beside-a-migration.md)).

**The cause.** They have only the snapshot, and the catalog did not say when those last changed.

**The fix.** The catalog notes the time of an object's last such change among the times of dropped tables, under a name that no table can have. So no format has changed.
A superuser's read-only transaction that has imported an earlier snapshot gets 72000 for that table, or for one with that enum. A `COPY` without a list of columns is exempt, since a backup reads so, compares the definitions itself, and outlasts the renaming of a column.
Such a change is reserved for a version before it is installed. A dump waits for reservations, so it cannot have the old definitions at a later snapshot than the noted time.

**Test.** `TestAParallelDumpNoticesNewLabels`. No test covers the reservation.

**The cost.** One more version of the catalog to rename or drop a column, to rename a label, or to change a time zone. No statement waits for it, but a dump's first.
Such a transaction also fails after a harmless rename, and for every table once 1,024 names have been dropped since its snapshot.

**Not covered.** During an upgrade, a change that a node of the last release installs, or a worker that is connected to one.

**Not chosen.** A field in the table's record would give it two fingerprints during an upgrade. A hash of the names in the exported snapshot would change its form, and fail for unrelated DDL.

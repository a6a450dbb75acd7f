# A detached ALTER TABLE starts again by itself

Status: current.

**How it showed.** A detached `ALTER TABLE` failed, with a hint to run it again, when a write had left out its entries in one of its new indexes.

**Cause.** A new try needs new ids, and only the gateway made those, by submitting the statement again ([journal 1030](1030-start-a-build-again.md)).

**Fix.** The job's record says that it is detached. After an inconclusive failure such a job retires its hidden indexes and its keys' gate, by the same states as a rollback, but keeps the alteration.
One more version gives the new indexes and foreign keys new ids, so nothing of the first try is used: no entry, no gate and no scan. Volatile defaults stay, since every commit has gone on storing them. It does so three times at most.
A late report from an old gate no longer fails an `ALTER TABLE`, as it already could not fail a `CREATE INDEX`.

A job whose client waits is still submitted again, because the client's block follows a rewrite by the id of the new primary index. If that client is lost, the job fails as before.

**Tests.** `TestADetachedAlterTableStartsAgain`, `TestADetachedAlterTableDoesAllItsWorkAgain` and `TestALateReportFromAnOldGateDoesNotFailAnAlterTable`. The model in `TestEveryVersionOfAnAlterTableIsSafeBesideTheLast` now includes a restart at each step of a build.

**Cost.** All the statement's builds are done again. The record has a new field. An owner of the last release drops it, and rolls the job back from wherever it stands, as it did before.

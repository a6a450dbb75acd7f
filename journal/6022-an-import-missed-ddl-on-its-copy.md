# An import missed DDL on its copy

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. An operator dropped a unique index, a check and a default from the copy during `import --follow`. The last `import` succeeded without them, against B10.

**The cause.** The comparison was skipped if the source's statements were still those that the import had run. That says nothing of the copy.

**The fix.** The last comparison is always made. While the source is unchanged, only what the copy lacks counts, since the operator may have added objects of their own.

A checksum of the copy after each stage would be cheaper, but would take in any DDL that ran beside the stage, and index builds take hours.

**Cost.** Every import loads the schema once more, into an empty database, while the application is stopped. An independent check saw an import of 25 tables go from 6 s to 14, in one run on a busy machine. An import by an owner who is no superuser, which the manual never allowed, now fails at its end. So does one whose `--dsn` has an option that `pg_dump` does not know.

**The test** is `TestAnImportNoticesDDLOnTheCopyAlone`.

# A duplicate that was committed during a unique build may fail it

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

A reading of the code asked whether P4d is broken when a duplicate is removed again, and the build still fails. It does happen: `TestPublishingEndsThoughWritesKeepMakingDuplicates` makes it so. Nothing was changed, for these reasons.

- **The error is true at an instant of the statement.** A scan and the check of a doubt each read one snapshot that was taken after the job began. A write's failure commits together with its row,
  and with a check that the other entry is unchanged (`objectToDuplicate`). If that check fails, the write drops its objection. So both rows were committed at once.
- **PostgreSQL answers likewise.** With 15.20 we began `CREATE UNIQUE INDEX CONCURRENTLY`, inserted a duplicate, and deleted it during the scan. Both writes succeeded, and the build then failed.
- **To look again would only move the case.** Let a client commit a duplicate just before each attempt to publish, and remove it just after. The job may neither block nor refuse that write (P4a, P4b), nor publish over it.
  So it fails at some attempt, or never ends, as it did before [204](204-objections-instead-of-waivers.md).

A duplicate that never commits fails no build: `TestOnlyACommittedRowFailsABuild` and `TestPublishingSucceedsThoughWritesKeepMeeting`.

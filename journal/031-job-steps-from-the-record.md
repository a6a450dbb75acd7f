# Derive a job's next step from its record, and let jobs share schema versions

Status: current.

## The problem

A change must resume or roll back whoever dies, and many must run at once, though the
catalog has one version number and each version waits for every node.

## Choices

**The next step is a function of the record** (`change/steps.go`). The owner, the elected
node that runs the jobs, keeps nothing else, so there is no recovery code: a new owner does
what the old one would have done next. Cancelling, pausing and failing a build only change
the record. The step under way is interrupted if the record now calls for another.

**One publisher, many jobs to a version.** If each job published for itself, N jobs would
take N times the versions, and a job could lose the race to publish for ever. Instead jobs
queue, and all that are waiting when every node has leased the current version share the
next version.

**Names are resolved by the owner, in the job's first step.** That is the one place where
jobs can collide, and it runs on one goroutine. The gateway first runs the same function on
its own schema, so a plain mistake leaves no job behind. From then on a job knows only ids.

**A table goes offline for one version** before TRUNCATE or DROP. Otherwise one node would
serve the old rows and another the new. Statements wait for that version.

**DROP TABLE and TRUNCATE are refused during a build** (55006). PostgreSQL would wait, but a
build may take hours, or be paused. Cancelling somebody else's job silently is worse.
Changes that take a moment do wait for each other.

**Dropped keys are a record of their own,** written with the version that drops them. The
job can end at once, while the keys wait for the GC safe point.

**An owner without a lease resigns** after 3 s. A node that reaches etcd and nothing else
would otherwise keep the role, and stall every job.

## Wrong guesses

- The first plan pinned the backfill's snapshot and then recorded it, with a higher pin
  replacing a lower. A deposed owner could then wake, choose a higher snapshot and replace
  its successor's pin. So the snapshot is recorded first, under the owner's term.
- We took an error from etcd to mean an outage. On two cores a test's `cancel_job` got 57P03
  from a healthy cluster, about a second after it started. The client of etcd fails the
  writes in flight whenever it changes member or leader. Writes made for a client (pausing
  and cancelling jobs, ids, waivers, sequences) are now tried three times.
- We expected a closed connection to leave a build running, and it does. But pgx sends a
  cancel request when it loses a connection, and that rolls the build back.
  `SET ledgerline.detach = on` avoids it.

## Measured

Five nodes and 20 shards on loopback, through psql. Least, median and most of 21 runs, in ms.
The disk was shared with other work in both columns.

| On an empty table | On 8 cores of their own | On 32 shared cores, load average about 40 |
|---|---|---|
| CREATE INDEX | 56, 65, 82 | 46, 88, 312 |
| CREATE UNIQUE INDEX | 60, 74, 93 | 45, 72, 243 |
| DROP INDEX (of the plain one) | 30, 43, 84 | 28, 48, 233 |

On the shared cores, forty clients then made 4,000 tables in 7.6 s; that took about 430 versions. With those
tables in the catalog, CREATE INDEX took 48, 61 and 87 ms (11 runs). A node decodes only the
tables that changed, but it copies three maps for each version. That grows with the catalog,
and we have not measured it beyond 4,000 tables.

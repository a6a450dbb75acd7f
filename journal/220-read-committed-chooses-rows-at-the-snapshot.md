# READ COMMITTED chooses rows at the snapshot, on every path

Status: current.

## The problem

An independent check ran the Hermitage isolation tests against PostgreSQL and Ledgerline. In four of 162 runs a READ COMMITTED UPDATE changed
a row that PostgreSQL skips. We did not have those runs, so we read each path that locks a row against PostgreSQL's rule: a row must
meet the condition at the statement's snapshot, and again in the version that is locked. Scans obeyed it. These did not:

1. A write by primary key locked first, and applied the rest of its WHERE only to the newest version.
2. A write by several keys could wait for one, and then find a row that had been inserted under another.
3. An autocommit UPDATE that is pushed down to the shard waited up to 200 ms for the lock, whatever the row held, and even if there was none yet.
4. A volatile condition was applied only after the lock, or with FOR UPDATE only before it.
5. A DELETE and an INSERT of one key in one transaction are stored as one version, which a waiter took for an update.

## The decision

A row is locked without being read first only if its values play no part in choosing it: one primary key and no other condition, or
an index entry that was itself read at the snapshot. Everything else reads, filters and then locks, as scans do. That is one more round trip for
`WHERE id = $1 AND version = $2` in a block, or when it changes an index entry (counted, not timed). The benchmark's statements name a key alone, and pay nothing.

We could have kept the early lock, and read the snapshot only if the row turned out newer. That gives the right rows, but waits for and
locks rows that PostgreSQL passes by, and so can deadlock where PostgreSQL does not.

The pushed-down update stays one call. If an open transaction holds the lock, the shard first runs the update's pushdown on the committed row.
If that would change nothing, the shard refuses, and the gateway reads at its snapshot. Behind other pushed-down updates there is no such
check: they do not wait for a client, and the result is that of the same statement started a moment later.

## A row is identified by the time of its insertion

For the fifth case we first put a marker on the version that replaced a deleted row. That was too narrow. The next UPDATE dropped
the marker, and nothing set it when one transaction deleted the row and another inserted its successor. A statement that was waiting
for some other row meanwhile took the new row for the one that it had chosen.

The rule now is that a statement skips a row that was inserted after its snapshot. An INSERT stores nothing for this, because its version's
timestamp is the insert time. Every UPDATE that keeps the primary key copies that time into the new version, as an extra column that no table has
(`codec.InsertTime`). So the locked version alone decides, however many versions came between. A pushed-down update carries the statement's snapshot,
and leaves a newer row to the gateway. The marker is gone.

The other option was to walk the versions between the snapshot and the lock, at the shard. We did not build it. On a hot row there are always
such versions, so every UPDATE would read the store where it now reads the row cache. The walk would also have to include writes in flight,
and would still need the marker for a DELETE and an INSERT that are stored as one version.

The price is 12 bytes in each row that has been updated, and one more pass over the row's column headers in each UPDATE. There is no further read or
round trip. These costs were counted, not timed. Rows that were stored earlier need no conversion: their own timestamp stands in, and is older than any new snapshot.

## What is left

A lock is on a key, so a statement waits for the lock of the row that replaced its own, and keeps it, before it skips that row. PostgreSQL does neither.
PostgreSQL also follows a row whose primary key was changed, and checks the condition on it. We take that row to be deleted.

## How we know

`test/txn/testdata/choosing_rows.txt` has scripts for each case, and `anomalies.txt` has Hermitage's, now with autocommit statements too. All scripts are
run at three levels, on one shard and on eight, with and without an index. PostgreSQL 15 gives the same answers with and without the index.

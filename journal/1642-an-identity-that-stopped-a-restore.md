# An identity column's sequence could stop a restore

Status: current.

**How it showed.** An independent check ran `ALTER SEQUENCE t_id_seq AS bigint` for an `integer` identity column. Backups then succeeded, but their restore stopped with 22023 before it had loaded any rows.
So it did after `ALTER id TYPE smallint`, if the sequence's start or limit was beyond that type. If its last value was, the restore stopped after the rows.

**The cause.** The column's definition left out the sequence's type. And a change of the column's type narrowed the sequence without the checks of `ALTER SEQUENCE`, which PostgreSQL makes.

**The fix.** The definition has the type, and the `ALTER TABLE` makes the checks. A sequence that is too narrow already is written with limits that hold its start, and with a last value within its limits.

**Test.** `TestAnIdentityWhoseSequenceHasAnotherRangeIsRestored`.

**The cost.** One read of etcd when an identity column is narrowed. For the backups of earlier releases, see journal [1646](1646-restoring-what-an-earlier-release-wrote.md).

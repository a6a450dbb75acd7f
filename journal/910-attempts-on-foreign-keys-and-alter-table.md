# Attempts to break foreign keys and ALTER TABLE

Status: current.

An independent check read this code for hypotheses, and tried them on running clusters beside PostgreSQL 15. What broke is in journals 900 to 909. Most of it was an open transaction that meets a rewrite or a new column,
or a commit that judges a row by its first and last versions alone.

**What held.**

- Keys between every pair of integer, string, float, numeric and timestamp types, and keys of intervals, `jsonb`, arrays and enums, with and without an index on the child. Only the listed differences showed, and a few statements with two faults reported the other one.
- About 1,200 random blocks after [906](906-a-commit-ran-an-action-in-place-of-a-check.md) and [907](907-set-default-is-not-deferred.md), over three tables with all actions, deferral, upserts and savepoints: none differed from PostgreSQL.
- Conversions to and from enums with renamed labels, also of an open transaction's rows. Expression indexes on a widened integer. A `SERIALIZABLE` read from before a rewrite. Writes in a `WITH` whose rows are not all read.
- Twenty runs of 150 s with schema changes under traffic, kills and pauses, on the code before these fixes. They found none of the bugs above.

**Only read:** reference marks across a `REINDEX`, a split or a new leader, and the races between a new key and changes to its parent.

**Needless errors.** A `COMMIT` that had to run a new key's `SET DEFAULT` got 0A000 if the default called `nextval`. It now draws as a job does, at no cost (`TestAlterTable/a_default_for_a_new_key`).
By reading, a transaction that follows a rewrite fails if an earlier version of one of its rows cannot be converted.

# Sequences have privileges, and are found only on the path

Status: current.
Subject: Views, sequences and catalogs.

Any user could read and use up a sequence that no column owned, and a `GRANT` on a sequence was accepted and kept nothing. `nextval('n')` also looked in `public`, so a tenant whose schema lacked the sequence took another's numbers.
The manual said both, but a wrong answer by default is not mended by a note.

## Where the grants are

| Option | Why not |
|---|---|
| In `Role.Grants`, like those on tables. | That map is by object. A serial column's sequence is no object, and its id changes at each restart. |
| Make every sequence an object. | It would rewrite each table with a serial column at the upgrade. |
| **An ACL in the sequence, like a schema's.** | Chosen. It follows the sequence through a restart, a rename and a move out of its column. |

The price is that a `GRANT` on a column's sequence changes the table's record, which a table under a build refuses. So a `GRANT` that changes nothing writes nothing, and scripts can repeat theirs.

A sequence without an ACL is from before format 7. If no column owns it, `PUBLIC` has `USAGE` and `SELECT`, so the upgrade needs no migration. A restore of an earlier backup grants the same.

We kept one difference from PostgreSQL: whoever may write a table may draw from its columns' sequences. Applications here have never had to grant those, and such a user can use up the values by inserting anyway.

`GRANT ... ON name` without the word `SEQUENCE` is common in scripts, so the choice between a role's job and a change of a record now depends on the schema, and not on the statement alone.

## The path

A view or a default is bound to its sequence when it is made. A `RETURN` body, a parameter's default and a `WHEN` qualify each name that the path has, so an unqualified name in one of those can only have meant `public`. The binder reads it so, and a new one is refused.
A body that is a string follows its caller's path, as in PostgreSQL.

Tests: `TestPrivilegesOnSequencesArePostgreSQLs`, which is generated, and `TestSequencesOfFormatSixKeepTheirUsers`.

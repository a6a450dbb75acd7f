# Validate a read through a dropped index against the whole table

Status: superseded by [232](232-validate-a-dropped-index-against-the-rows.md).

Found by reading, then shown by a test.

## Symptom

A `SERIALIZABLE` transaction looks for `c = 7` through an index, and finds nothing.
The index is dropped. Another transaction inserts such a row. The first then writes,
and commits. It should get 40001: this is half of a write skew. `TRUNCATE` in place of
the drop did the same.

## Cause

Reads are validated by looking for new entries in the spans that were read. From
delete-only on, a write adds no entry, so the span stays empty. A truncated table has
new indexes altogether.

## Fix

The commit looks the indexes up in the schema that it leases. One that is no longer
readable is replaced by the whole of its table. That includes an index in the
write-only state, because a node one version ahead already has it as delete-only and
adds no entries. If the table's rows are gone, it is 40001.

| Option | Against |
|---|---|
| Always 40001 | A drop would abort transactions that conflict with nothing. |
| Hold the lease until the commit | An open transaction would hold up the drop. |
| Depend on the whole table (chosen) | Any write to that table now conflicts. It lasts one transaction. |

PostgreSQL makes the same choice: it moves a dropped index's predicate locks to the table.

## Why the tests missed it

Isolation was tested on a fixed schema, and index changes were tested by comparing the
index with its table. Nothing did both at once.

[232](232-validate-a-dropped-index-against-the-rows.md) has since replaced the dependence on the whole table.

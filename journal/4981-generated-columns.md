# Stored generated columns

Status: current.
Subject: Migrations and DDL in blocks.

Two of 29 applications needed them, and a `tsvector` column is PostgreSQL's own recipe for search. `catalog/generated.go` has the invariants.

## Adding one to a live table

| Option | Verdict |
|---|---|
| A fill, as for a volatile default | Wrong. A fill skips a row that has the column, and a node that is one version behind keeps the column's value while it changes an input. |
| Compute it on reading until a row is written | Every reader, index and pushed-down filter would have to know of it. |
| A rewrite whose one conversion is the expression | Chosen. The new primary index is an expression index, which every write maintains, and open transactions already follow a rewrite. It needs the table's space again. |

The rewrite needed three corrections, all where it had assumed that a converted column existed before, or that a new one is NULL. The one that would have given a wrong answer:
a foreign key on a new column is not validated if the column is NULL in every row, which `holdsForNulls` also believed of a generated one.

## Leaving it out

`COPY`, the feed and backups omit the column, as in PostgreSQL 15. So `import` needed no change. The replay of an increment did, since it takes columns by position:
an earlier trial, whose code and raw results were not kept, found that only in a soak. `TestGeneratedColumnsAreComputedAgain` puts a generated column first.

## What is refused, and why

- **In a primary key:** the feed would send deletions without their key.
- **`DROP EXPRESSION`, and a new type:** whether a slot is generated never changes, so no history, increment or open transaction has to ask when.
- **A user's function:** its copies are tracked for indexes and checks in six places, and a missed one would keep stale values in silence.

An update of an input is not pushed down to the shard. Substituting the assignments into the expression would allow that, but would compute a volatile one twice.

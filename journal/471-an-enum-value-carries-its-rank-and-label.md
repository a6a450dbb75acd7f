# Store an enum's value as a rank and its first label, so that adding one takes a single version

Status: current.

`ADD VALUE ... BEFORE` must not move index entries, and a node that is one version behind may read the new value at once. Nothing here was timed.

| Option | Why not |
|---|---|
| An OID, ordered through the catalog, as in PostgreSQL | Keys are compared as bytes, by code that has no catalog. |
| The position | Inserting a value would rewrite tables and indexes. |
| A rank alone, published first as read-only and then as writable, as in CockroachDB | It is the smallest, but it takes two versions and a rollback. The value could not be used by the transaction that adds it. |

We store a rank, a zero byte and the label that the value had at first. There is always a rank between two others. A node that has not heard of a value sorts it by its rank and prints the label in it, so no state is needed in between.
`RENAME VALUE` changes only the catalog. The price is the label's length in every row and key, which is what a text column would cost.

A column's type is stored as the enum's ID, and linked to its definition when a version is loaded. Copying the labels into each table would have made `ADD VALUE` a change of every table that uses the type.
`TestSequencesAndEnumsOnANodeThatIsBehind` reads a new value on a node that does not have its version.

# One judge of whether an index outlives a change

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. After `ALTER amount TYPE numeric` from `numeric(10,2)`, an index gave NULL or another row's value for the column, and a `DELETE` removed rows that failed its `WHERE`.
So it was for `char(n)` to `bpchar`, for arrays of both, and for every index if the column was in the primary key.

**Cause.** An entry stores a column beside its key only if the key is inexact, which depends on the modifier. Three places decided what to rebuild. The one that knew this looked only at casts, and the binder adds none to drop a modifier.
The reader then looked for a value that the entry lacked, and left the slot as the row before had left it.

**Fix.** `Alteration.Outlives` alone decides. It compares how an entry is made before and after: keys, predicate, and the stored columns, which it gets from the function that the codec uses.
A reader that lacks a value fails with XX001.

**Options.** A rewrite whenever a modifier goes is one line, but makes a change of an unindexed column cost a copy of the table. We rebuild only the indexes.
If one is unique we do rewrite, since foreign keys and locks on values are known to survive that.
We first wanted every reader strict. But shards trim rows to the wanted columns, so a gateway's reader of a primary index cannot be.

**Cost.** The change was instant, and is now a job if the column is a key.

**Tests.** `TestAColumnWithoutItsModifierIsReadFromItsIndexes`, `TestAReaderFailsIfAnEntryLacksAColumn`.
`TestEveryIndexEqualsItsTableAfterAChangeOfType` guards the kind: each change of a modifier and a seeded sample of the other pairs of types, under each kind of index, beside a writer. With `-pairs 10000` it tries them all.

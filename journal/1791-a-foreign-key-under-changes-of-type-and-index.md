# A change of type keeps a foreign key's values, and the key remembers its index

Status: current.
Subject: Foreign keys and constraints.

## A change of type

`ALTER COLUMN TYPE` was refused on either side of a foreign key if it could change a stored value. That ruled out `bigint` to `integer`, a shorter `varchar`, and any `numeric`, although in practice they change no value.
PostgreSQL locks both tables and validates the key again. We rewrite online.

| Option | |
|---|---|
| Validate the key against the converted rows | A pending key would have to look parents up in a hidden index, and search for children by a converted value, with marks in two encodings. That is a second protocol, for statements that mostly end in 23503: only one side changes at a time. |
| Allow a list of casts that are known to be exact | It misses `numeric(20)` to `bigint`, a shorter `varchar` and every `USING`, which are exact for the rows that are there. |
| **Have the conversion check that each value stays equal** | Chosen. It is one comparison in `Alteration.Convert`, so the backfill, the writes beside it and a block's own rows all get it. The other table is not read at all. |

A row whose value would change fails the statement with 0A000, where PostgreSQL would succeed if the key happened to hold. When one statement converts both sides of a table's key to itself by one expression, equal values stay
equal whatever they become, so nothing is checked. That is not so for 1.5 and 1.50 as text, which is why it holds only for types in which a value has one form.

Between the two statements of a migration to `numeric`, integers refer to numerics. Those are encoded differently, so a child's value is now brought into the parent's form, and back for a search. The way back rounds, which only makes
the search find more rows than it needs. Two such changes at once, one on each side, could each fit the other's old type and not its new one. So a change between integers and numerics touches the other table.

## The index of a key

A key took the first unique index that fitted for its own. A `REINDEX` or a new primary key changed which that was, and a `DROP ... CASCADE` of a spare index then dropped the key.

The smallest fix is to let a key depend on an index only if no other fits. But a common migration adds a second index, drops the first with `CASCADE`, and adds the key again: it would fail because the key was still there.
An index's name outlasts a `REINDEX`, but a rename frees it for another. So a key records the index's id, and an index that is built again records the id that it had. A key from before format 6 has no record, and follows the smaller rule, which never drops one wrongly.

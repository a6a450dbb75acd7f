# A fill acts as the small statement would, or gets 54000

Status: current.
Subject: The storage engine and bulk loads.

## The problem

A large insert into an empty table gives the table new indexes ([4940](4940-spill-into-new-indexes.md)). To the rest of the system that was DDL which the
client had never asked for. Eight bugs came of it: [6601](6601-a-second-fill-replaced-rows.md) to [6606](6606-empty-tables-refused-ordinary-loads.md).

## The decision

| Who sees the fill | What it now gets |
|---|---|
| The block itself | The checks of its buffered rows run before the table is copied. Deferred foreign keys are validated once, at the commit. |
| The change feed | A `Load` in the commit's transcript: the table's last primary index as of just before the commit, under the definition of the insert. Later writes follow as ordinary steps. |
| An older snapshot | The former index, which the new one lists as a `Precursor` until other DDL changes the table. |
| Another's DDL | A private schema that has only spilled is made again on a later definition that acts alike. A full statement waits for an index job. |

`canLoad` lists when a `Load` is right. Any other published fill gets 54000. So that a block which fits is not refused, a published table spills only at
15/16 of the room, and so does one with triggers, or a statement that calls a routine.

## Options that lost

- *Refuse every published fill that has another published write.* It is the smallest change, but moving rows into an empty archive is plain use.
- *Keep the indexes that a block has spilled and then given up,* so that the feed could send them too. Nothing would be refused, but splits would wait for the retention.
- *Always spill only when full.* A load of 0.8 of the room would then leave none for the `ADD PRIMARY KEY` that follows it in every dump.
- *Let the backup alone read the past.* `pg_dump` and any `REPEATABLE READ` block had the same error.
- *Let a precursor hold until the install.* The feed has the rows at the commit, so a first copy between the two would lack them for good.

## Wrong guesses

- A truncation could simply get a transcript. That stores the following inserts twice, and would refuse a reload that fits today. They get a `Load` too, which reads the index as of the commit.
- The running portal has the statement's plan. That of `CREATE TABLE AS` has none, and the first run of the tests panicked.

## What it costs, and what is left

- Beyond the limit, a block cannot fill a published table and also empty, drop or convert it, or change it between two inserts. No published table spills during an upgrade.
- A published load between 1/2 and 15/16 of the room stays in memory, and leaves less for the block's other writes. In the last 1/16, a block that would have fitted can be refused.
- A snapshot from the milliseconds of the fill's commit still gets 40001 or 72000, and so does an old snapshot that locks or has written the table.
- Another's `CREATE VIEW` still fails the fill if it lands between the commit's last rebase and its reservation.

## Tests

`TestSizeChangesNoAnswer` runs generated blocks with `table.spill-early` off and on, and compares every outcome. `TestEachSpilledRowHasPostgresMessages` compares the feed with PostgreSQL's.

    go test ./test/bulk -run SizeChanges -fill-seed 2 -fill-blocks 150

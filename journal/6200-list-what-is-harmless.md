# Compare definitions by listing what is harmless

Status: current.
Subject: Migrations and DDL in blocks.

`Redefines` and `ChangesAccess` each listed the differences that matter. Neither learned of triggers, foreign keys or the `ttl` when those came, and each omission lost rows ([6201](6201-rows-and-ddl-in-either-order.md)).

`Table.ActsLike` blanks what is harmless and compares the encodings of the rest. Harmless are secondary indexes, comments, whether a constraint is validated, and what jobs keep in a definition. `Table.Digest` is its storable form.
A new field is thus harmful until somebody lists it. `TestAChangeToAnyFieldIsHarmfulUnlessItIsListed` finds every field by reflection, and changes each by itself.

It decides which blocks withhold their rows, which DDL locks at once, and which changes an open writer may not slip past. `ChangesAccess` and the old `Redefines` are gone.

Other comparisons stay, because they ask something else, and this one would give a wrong or a costly answer:

| Function | Why |
|---|---|
| `safeTogether` | It asks whether two nodes can serve two definitions at once. Most harmful changes can, and `ADD COLUMN` must not take its table offline. |
| `DiscardedOf` | It names the columns whose writers must wait, and a block of DDL alone must let the others write. |
| `IsSentLike`, `CanPrecede` | They are about the feed's messages and the stored rows. A new trigger would cost a transcript, which counts toward a transaction's size. |
| `shape`, `layoutOf` | Backups store their values, so they cannot change. |

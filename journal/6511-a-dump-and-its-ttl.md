# A dump with a ttl lost rows here, and its table in PostgreSQL

Status: current.
Subject: Backups, restores and undo (bug).

An independent check loaded a dump whose `CREATE TABLE` had a live `ttl`. Expiry ran before the foreign keys came, and deleted rows that those keep. PostgreSQL refused the option, and with it the table.

`pg_dump` has nothing that comes last, is harmless in PostgreSQL and holds free text, and a parallel `pg_restore` keeps no order. But it copies `attoptions` as they are. So a dump now has `ALTER COLUMN ... SET (n_distinct=0 /* ledgerline: ttl = ... */)`, which changes nothing in PostgreSQL, and here sets a paused expiry with a warning, as a restore does. Other sessions still see the `ttl` in `reloptions`. See [6510](6510-a-copy-must-read-back-like-its-source.md).

Test: `TestADumpCarriesAnExpiryThatWaitsForItsKeys`.

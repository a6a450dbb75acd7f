# A copied default lost its sequence

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. A block ran `CREATE TABLE (LIKE ...)` while another session renamed the default's sequence. Both committed. Inserts got 42P01, and DDL on unrelated tables got 2BP01.

**The cause.** Each kind of statement had to touch the sequences of its defaults, and `LIKE` did not. Then every later statement was blamed for the missing sequence.

**The fix.** The end of each statement of DDL touches every sequence that a default has come to name, and refuses a name that is missing. The block now gets 40001.
A statement is blamed only for a sequence that was there before it. A default that dangles already cannot be repaired, since nothing says what its sequence is called now.

**The test** is `TestACopiedDefaultCannotLoseItsSequence`. `TestRandomMigrationsAreRestored` guards the whole kind: `go test ./test/backup -run RandomMigrations -seeds 100` runs it for longer.

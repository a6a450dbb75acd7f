# A URL with several hosts lost its options

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. With `--dsn postgres://ops:secret@a,b/db?sslmode=verify-full`, the password went in the clear to a server without TLS.

**The cause.** The flag and `LEDGERLINE_DSN` were cut at every comma. The first piece had the password and no options. The same went for `password=secret host=a,b sslmode=verify-full`, and for a comma in a password.

**The fix.** A comma ends a connection string only if another begins after it: a scheme, or a keyword that the string has already. Everything else goes to the driver whole, and means what it means to psql.
We did not refuse doubtful lists, because the flag parser's error would print the password. `torture --dsn` and `--overflow-dsn` had the same mistake.

**The test** is `TestAListOfConnectionStringsIsCutOnlyBetweenThem`.

# What some 200 hostile statements found

Status: current.

They were deep, long or greedy uses of views, CTEs, JSON, arrays, patterns, windows, joins, foreign keys, enums, cursors and DDL in blocks, on a node of 512 MB. None ended it or gave XX000.
Those that passed its memory are in [journal 1050](1050-charge-wide-rows.md). These are the rest, with what two long runs of DDL showed.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| An `ALTER TABLE` with 20,000 checks ignored its timeout, and 40,000 columns ran into theirs. | Naming them is quadratic. | At most 3,600 subcommands, and the limit on columns is checked first. | `TestALongAlterTableEndsSoon` |
| An `UPDATE` of two rows ran until its timeout. | Two keys with `ON UPDATE CASCADE` swapped values for ever. Each round was slower, so the transaction never became too large. | 54001, when the rounds far outnumber the rows. PostgreSQL refuses the swap as a duplicate. | `TestActionsThatSwapKeysForEverEnd` |
| A failing `CREATE INDEX`, tried again and again, wrote 5.6 GB of log in four minutes. | Each error quoted a value of 7 MB. | The log clips every value at 16 KB. | `TestAnErrorThatQuotesAWideValueDoesNotFillTheLog` |
| After DDL on tables with defaults of 350 KB, a busy node was not serving 40 s after its restart. | etcd's checkpoints were spaced by entries and by time. In a second run 1.1 GB of log lay between two, and a start replays that. | A checkpoint also follows 64 MB of log, or twice the database's size. Such a load now pays for more of them. | `TestLargeEntriesBringOnACheckpoint` |

`'now()'`, `allballs`, a pattern that begins with `***=` and a window's quoted name in a view were refused, and are now read as PostgreSQL reads them (`TestRareSpellings`).

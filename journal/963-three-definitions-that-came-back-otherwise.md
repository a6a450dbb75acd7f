# Three definitions that came back otherwise

Status: current.

| How it showed | Cause | Fix |
|---|---|---|
| A backup that was taken during a `REINDEX` restored a second index, named `..._ccnew`. | The new index is readable for one version before it takes the old one's place. | It is left out until then. |
| A column of an enum named `text` came back as text, and so sorted otherwise. One of an enum named `interval` or `serial` could not be restored. | The type was printed without its schema, and the built-in one comes first. | Such a name is printed with `public.`, as in PostgreSQL. |
| A default that is too long for its `varchar` fails with 22001. After a restore it was cut to fit. | Its implied cast was printed, and an explicit cast cuts. | That cast is not printed. |

**Tests.** `TestABackupDuringAReindexHasOneIndex` and `TestColumnsKeepTheirMeaningThroughARestore`.

**Cost.** None. A backup that was taken before holds the old text, so take it again.

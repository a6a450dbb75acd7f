# A tool succeeds only when its copy reads back like the source

Status: current.
Subject: Backups, restores and undo.

`restore`, `import` and a dump each rebuild a database by statements, and took the statements' success for the copy's. Independent checks found copies with more privileges, less schema, other values and fewer rows.

**`restore`** makes its objects without the cluster's default privileges, and ends by reading `ledgerline.definitions` back. It fails if an object of the backup is missing for no reason that it has reported, or has a privilege that the backup lacks. We did not compare the texts. Views are printed anew, indexes are routed by a new sample, and older releases spelled much differently, so sound restores would fail. That every field survives is a matter of the code and not of the run, so a test checks it: `TestARestoredCatalogHasEveryFieldOfItsSource` compares the two stored catalogs by reflection, and fails for a field that its schema does not set. It found two losses at once. A default was restored as its column's type had rounded it, and not as it was written, which is mended. An extension loses its owner, as in PostgreSQL's dumps.

**`import`** records a checksum of each stage's statements. If the source's are the same at the switch, and none was passed over, the schemas are equal. To refuse otherwise would strand an operator who has made the same change on both sides. And the two servers' dumps cannot be compared, as they print differently. So it loads the source's schema into a scratch database of the cluster, and compares the dumps of that and of the copy. Views are stored as text, so the copy needs them as the error prints them. Rows are compared with their generated columns, and floats by value.

**A dump** is written by `pg_dump` from the catalogs, so those must make it whole or make it fail. Its session is known by `synchronize_seqscans = off`, which it always sets.

The cost: two readings of the definitions in a restore, and seven more runs of `pg_dump` at an import's switch.

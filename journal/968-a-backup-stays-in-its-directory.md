# A backup stays in its directory

Status: current.

**How it showed.** By reading. Whoever could write to the directory of an unfinished backup could make its next run overwrite any file of the user who runs it: with a plan that names `../file`, or with a link in place of a partial file.

**Cause.** Only a restore checked the names, and partial files were opened without `O_EXCL`.

**Fix.** The names are checked wherever a manifest is read, and no link is followed for writing. A file whose sync has failed also no longer gets its final name; that part has no test.

**Test.** `TestABackupWritesNothingOutsideItsDirectory`.

**Cost.** None.

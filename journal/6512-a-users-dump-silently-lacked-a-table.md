# A user's dump silently lacked a table

Status: current.
Subject: Backups, restores and undo (bug).

An independent check dumped a database as its owner. A table that a superuser had made was hidden from that user, so the dump succeeded without it. Views and closed functions went the same way.

We thought of showing everything to a database's owner. That helps no other user, and the catalogs' functions rely on what is hidden. Instead, `pg_dump` sees a table that does not exist in each schema that hides something. It cannot lock that, and fails with its name, unless it was asked only for other tables. See [6510](6510-a-copy-must-read-back-like-its-source.md).

Test: `TestAUsersDumpHasAllThatItIsAskedForOrFails`.

# An import did not compare generated columns, and never ended with large floats

Status: current.
Subject: Backups, restores and undo (bug).

An independent check imported `lower(name)` as a generated column from the locale C. The copy computed other values, and `COPY` of a table leaves such columns out. Another had reals near 50 million, which the two servers print with other digits. Equal tables never compared equal, and `--follow` could not find such a row without a key.

The comparison now reads through a query, and a table with generated columns is also compared right after its copy, long before the switch. The source's floats are spelled as the cluster spells them. To print them as PostgreSQL does would change the values of casts that indexes hold. See [6510](6510-a-copy-must-read-back-like-its-source.md).

Test: `TestAnImportComparesAllColumnsByTheirValues`.

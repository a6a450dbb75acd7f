# A dump had the bare names of pg_trgm

Status: current.
Subject: Backups, restores and undo (bug).

An independent check loaded our dump into PostgreSQL, which refused each view and check with `similarity` or `%`. A table with such a check was left out with its rows, and a `RETURN` body failed at each call.

A dump is read without a search path, and `pg_trgm` is in `public`. Its functions were not in the list of those that get a schema ([3580](3580-an-extension-hid-a-users-function.md)), and no operator got one.
The extension itself was dumped only for an index. Our test of a view had passed because that came from PostgreSQL's dump, already qualified, and beside an index.

The binder now reports each of those operators, since `%` and `<->` have other meanings too, and the stored text has `OPERATOR(public.%)`.
The extension is listed for a view, a check, a `WHEN` or a routine as well. A body is searched for whole names, or `cosine_similarity` would count.

The cost is that `pg_get_viewdef` shows those schemas under any search path, and that `DROP EXTENSION pg_trgm` is refused while such a definition exists, as in PostgreSQL. A body that is a string no longer keeps any extension from being dropped.

Tests: `TestPostgresLoadsADumpThatUsesTrigramsWithoutAnIndex` and `TestAnExtensionIsListedWhileADefinitionNeedsIt`.

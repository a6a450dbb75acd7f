# An old view followed its reader's path

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check. In a view of an earlier release, `nextval('ids')` drew from the first `ids` on the reader's `search_path`.

**Cause.** Those releases had one schema, and stored such literals as they were written.

**Fix.** A view's literals are qualified whenever it is expanded, as they already were for a dump, a rename and a drop. That covers `currval`, `setval`, `regclass` and `regtype`.
A migration that rewrites the views would do the same later, and would have to be repeated for a view that is made during the upgrade.
The test found a second place: a temporary sequence of that name made a `REFRESH` fail with 0A000.

**Cost.** One more walk over the tree of a view that has such a literal, when a statement is planned.

Test: `TestTheLiteralsOfAnEarlierReleasesViewIgnoreTheReadersPath`.

**Left to [3044](3044-an-old-views-name-without-a-cast.md):** those releases stored no cast for a literal that only its context makes a `regtype`, or an array of names. Only binding the view finds it.

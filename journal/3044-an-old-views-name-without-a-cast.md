# An old view's name without a cast followed the reader's path

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** a check of [2785](2785-an-old-view-followed-the-readers-path.md). In `ARRAY['t'::regclass] && '{t}'`, the second `t` was the first on the reader's `search_path`.

**Cause.** Earlier releases stored no cast for a literal that only its context makes a `regtype` or an array of names. The walk that qualifies names goes by casts.

**Fix.** A view that may have such a type is first bound by itself, which tells the types of its literals. That is done for a read, a `REFRESH` and its printed definition.
To have the binder qualify them as it goes would save that pass. But a `REFRESH` and a dump use the tree outside any view.

**Cost.** Such a view is bound twice when a statement is planned. The first pass expands no view beneath it, so nesting does not multiply the work.

**Test.** `TestAnOldViewsNameWithoutACastIgnoresTheReadersPath`.

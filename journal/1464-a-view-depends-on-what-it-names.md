# The dump of a view that names a relation in a literal loads

Status: current.

**How it showed.** Beside [1463](1463-a-view-depends-on-a-key.md): the dump of a view with `nextval('s')` did not load, for want of a relation `s`.

**The cause.** The printed literal had no schema, and a dump is loaded with an empty `search_path`. Nor did `pg_depend` put the view after the relation.

**The fix.** Such a literal is printed with its schema, and the view's rule depends on what it names.

**The test.** `TestADumpOfViewsThatNameRelationsInLiteralsLoads`.

**The cost.** None. A name that begins with `pg_` is printed as it was written, since it may be that of a system catalog.

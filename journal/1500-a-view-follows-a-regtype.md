# A view follows a name in a `regtype` or an array of `regclass`

Status: current.

**How it showed.** See [1468](1468-a-name-in-a-regtype.md). Once another enum or table had taken the old name, the view gave that one's OID without an error.

**The cause.** Only a single `regclass` was rewritten by a rename.

**The fix.** `logical.NameVisitor` also finds enums in a `regtype`, and the elements of arrays of both types. So a rename rewrites them, a drop is refused or cascades, and a dump has their schema.
A new view stores a cast on each such literal. Nothing but the query's text is stored.
An older view may lack the cast, as in `pg_typeof(v) IN ('e', 'f')`, so it is bound again to find such literals. `'_e'` is stored as `'public.e[]'`, and an enum named `_e` hides that array.

**The tests.** `TestAViewFollowsANameInARegtypeOrAnArray`, `TestADumpOfViewsWithRegtypesAndArraysOfNamesLoads`, `TestAnOlderViewFollowsANameThatHasNoCast`.

**The cost.** Such a view now prevents a drop, as in PostgreSQL. A rename on a node of an earlier release is not followed.
A drop, a rename or an `ALTER TABLE` binds each view that may have such a literal.

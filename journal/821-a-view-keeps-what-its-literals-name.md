# A view keeps the relations that its literals name

Status: current.

**How it showed.** A view with `nextval('tickets')` failed once the sequence was dropped or renamed. If another sequence took the name, the view drew from that, and could repeat values. So it was with `'t'::regclass`.

**The cause.** Those names are text, which is looked up when the view is read.

**The fix.** As with a default, a rename rewrites the literal, and a drop is refused or cascades. The literals are found in the view's text, so no format has changed, and old views are covered.
A new view stores a cast with each literal that it reads as `regclass`. See internal/sql/ddl/named.go.

**Test.** The last case of `test/sql/testdata/portable/views`, whose answers are PostgreSQL 15's.

**The cost.** `DROP`, `RENAME` and `ALTER TABLE` parse the views that have such literals.

**Not covered.** A `DROP INDEX` that runs as a job, an array of `regclass`, and a literal without a cast in an old view, unless it names a sequence to draw from.
A view may still name a relation that does not exist, since a restore may make it later.

# Store a view as its text, with what each name in it meant

Status: current.

A view must keep its meaning when a table or a column is renamed, and its `*` must not grow. Nothing here was timed.

| Option | Why not |
|---|---|
| The bound tree, as in PostgreSQL | The planner's operators would become a stored format, which every later binary must read, and they would need a printer. |
| Rewriting the text at each rename | It needs the position of every reference, through aliases, `*`, `USING` and `NATURAL`. A rename would also change every view on the table. |
| Refusing to rename what a view reads, as CockroachDB does | Migrations rename freely. |

So the record has the text, and for each relation that it names the ID and the columns' names at that time. When a query reads the view, the text is parsed, and a relation that has changed is given an alias that restores those names
and hides later columns ([`logical/view.go`](../internal/sql/logical/view.go)). The same bindings are the view's dependencies.

Privileges are checked on the parse tree, before any view is expanded. The reader needs `SELECT` on the view. Only a superuser can define one, so its tables need no check, but its functions are checked against the reader, through every view below it.

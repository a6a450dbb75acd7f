# DDL compares what a stored text means before and after

Status: current.
Subject: Views, sequences and catalogs.

**The problem.** Views, `RETURN` bodies, parameters' defaults and `WHEN` conditions are stored as text, and bound for each use. So they take fields by name, fill rows by position, and spell out labels and sequences.
Six checks guessed from a text's spelling whether a change would hurt it ([1460](1460-a-label-with-escapes-in-a-view.md), [1465](1465-a-label-in-an-older-view.md), [3073](3073-a-stored-row-went-by-position.md), [3670](3670-a-return-body-read-another-column.md), [3671](3671-a-dropped-column-shifted-a-views-row.md)).
Each knew some holders and some statements. `RETURN payee_on(ROW(...))` still got its values in the wrong fields after `DROP note, ADD extra`, and so did a view after `DROP TYPE ... CASCADE`. The checks also refused changes that hurt nothing.

**The rule.** The binder lists what it resolves (`bind.Meaning`): each routine, each label's stored value, and the table, slot, type and collation of each field that is taken or filled. The sequences and relations that literals name are added.
At the end of a DDL statement, each text that can reach a changed object is bound under both schemas. If the lists differ, or only the second binding fails, the statement gets 0A000. No kind of statement has a check of its own.

## The options

| Option | Why, or why not |
|---|---|
| Store bound trees, as PostgreSQL does | Every change could then be followed. It needs a new format, a printer for all of SQL, and a migration of the stored texts. Not built. |
| Store the list with each text | Texts of earlier releases would have none. Binding under the old schema gives the same list for all. Not built. |
| Compare the bound expressions | A whole row rightly gains a column, so `ADD COLUMN` would be refused under every `f(t)` and every `OLD IS DISTINCT FROM NEW`. Not built. |
| Compare lists, from two bindings | Chosen. No format changes. |

## What the list must leave out, and what it must have

- **Other texts.** A view's list has nothing from the views and defaults that it uses. Otherwise `CREATE OR REPLACE VIEW` beneath another view would be refused.
- **A whole row that is only passed on.** It follows its table, as in PostgreSQL.
- **A type may widen,** as from `varchar(9)` to `text`. Migrations do that often.
- **A function in `FROM`** counts only for the columns that the query reads, which is known once it is built. A new column that would capture an outer name is then a new read.
- **Names.** We first listed only slots. But `SELECT (f()).*` has the same slots after a rename, and passes the new name on. A field that a star can reach now has its name too.
- **The conversion of a body's result.** `RETURN 'fine'` is text until the call converts it, so the check binds it under a cast to the result's type.
- **`ROW(NEW.*)`** keeps its columns in PostgreSQL, and followed the table here. A new condition is stored with its fields spelled out. An old one is checked as if it said `NEW`, so that it holds no `ADD COLUMN` back.

A new text touches all that is in its list. So it conflicts with another transaction's change, even to a table that it reaches only through a function's result.

## Cost

A statement that changes no existing name, column, label, query or routine binds nothing. Otherwise one pass over the objects, with a memo, finds the texts that reach a change.
These are the best of nine runs in ms, taken in turn, on one node of a busy machine. It had 3,000 views that call a function of another table's rows, and 100 on the table `r`.

| Statement | Before | After |
|---|---|---|
| `CREATE TABLE` | 0.3 | 0.3 |
| `ADD COLUMN`, to a table without views | 10.7 | 12.8 |
| `RENAME COLUMN`, likewise | 16.9 | 17.4 |
| `ADD VALUE` | 1.6 | 4.1 |
| `RENAME VALUE`, which used to parse every view | 172 | 5.1 |
| `ADD COLUMN` to `r` | 38 | 54 |
| Replacing the function that the 100 views call | 1.0 | 22 |

## What the comparison with PostgreSQL showed

- After `ALTER COLUMN TYPE` under a spelled-out row, PostgreSQL's own view fails with 42804, or reads a literal's old bytes as the new type. We keep the answer if the type only widens.
- Once we read a row's literal field by field, its view came to depend on each field's enum, and `DROP TYPE ... CASCADE` dropped a view that PostgreSQL keeps. Those fields no longer count as the view's literals, and the statement is refused.
- **Left:** a view that reads a whole row depends on each of its columns, so `CASCADE` drops it with one of them. It says so in a notice.

A parameter's default may no longer call its own routine, even by way of another's default, since no dump can say that. A restore may still make one.

**Tests.** `TestNoChangeAltersWhatAStoredTextMeans` crosses 7 holders, 31 uses and pairs of 21 changes; `-pairs 441` runs all. Also `TestAChangeThatWouldAlterAStoredTextIsRefused` and `TestANewTextConflictsWithAChangeToWhatItMeans`.

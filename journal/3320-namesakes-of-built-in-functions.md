# A user's function was taken for a built-in one of its name

Status: current.
Subject: Functions and triggers (bug).

**Found by** a reading of the code, which named seven places that go by a name alone.

| Place | Result |
|---|---|
| A star over a function in a printed view | Wrong. With a user's `public.digest`, the printed view lacked a column. |
| A view's list of functions | Wrong. That function made `pgcrypto` appear installed, and so a dump created it. |
| The check of privileges | Wrong. A user's `set_limit(int, int)` gave 42501, as did the built-in one. |
| Sequences named in literals, and old calls of `substring` | Sound. A stored text gives each call of a routine its schema first. |
| Whether a statement needs the time | Harmless. Every call of a routine does. |
| `IsASCIICase` | Sound. It sees stored expressions, where a routine's call has a name of its own. |

Our wrong guess was that the schema in a stored text always tells them apart. It does not for an extension's names, which are in `public`.
We also found that `EXPLAIN` printed a function named `"[]"` as a subscript, and the reverse mistake: any overload of `nextval`, `currval`, `to_json` and their like kept the built-in one from taking a `regclass` or a whole row.

**The fix.** Only the binder decides what a name means. A bound call of a routine is named `expr.UserFunction`, so nothing that compares names can match it. A view lists as built in only the calls that the binder left.
The functions with special arguments are resolved on trial, as aggregates are, and those of sequences by PostgreSQL's signatures. So a user's `nextval(text)` takes `nextval('s')`, as it does there.
`set_limit`, `show_limit` and `get_current_ts_config` are open to all, as their settings are.

**Open.** Privileges are checked before binding, and so still by name. What is left for superusers begins with `pg_` or is in the schema `ledgerline`. A check after binding would have to be repeated wherever a binder runs, and would fail open if one were missed.
The view of the first row is now refused by `pg_get_viewdef`, as it is with any other function of a user's.

**The test** is `TestARoutineIsNotTakenForItsBuiltInNamesake`.

# A pattern carries its collation

Status: current.
Subject: SQL, values and keys.

Under `COLLATE "C"`, `\w` and `~*` know only ASCII's letters. [An earlier change](1862-a-second-look-at-foreign-keys.md) refused such a pattern on a column with that collation.
But the functions that return sets, the forms with `ANY`, and a written `COLLATE` all gave Unicode's answer in silence.

| Option | |
|---|---|
| Refuse those too | A view of the last release that has one would stop working. |
| A second version of each function | About 30 overloads, each with its former versions. |
| Rewrite the pattern's classes as ranges | `\y` and a pattern that is no constant have no such form. |
| One new function that marks the pattern | Chosen. It prints as `COLLATE "C"`, so a definition reads back. |

The mark is a prefix that no valid pattern has, so the cache of compiled patterns needs no new key. It is added only if the pattern could tell the difference.
So a stored expression keeps its values, and a query still matches an index whenever both mean the same.

The first version left every character beyond ASCII out of all classes, also out of `\W`. The portable test caught it. Such a character now stands in as one that belongs to no class.

# A subquery's error that was put off could be lost

Status: current.
Subject: SQL, values and keys (bug).

A reading of the code found two wrong answers. A scan computes its uncorrelated subqueries before it reads, and if one fails, tries it again when a row needs it.

- A `WITH` query that had failed looked as if it had ended, so the second try used the rows before the error. It now keeps its error.
- If the subquery was the whole condition, its failed value passed for NULL, and the query returned no rows.

Test: the end of the script `test/sql/testdata/portable/guards`.

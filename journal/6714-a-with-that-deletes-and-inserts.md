# Why a `WITH` that deletes and inserts can end otherwise than in PostgreSQL

Status: current.
Subject: SQL, values and keys.

[4500](4500-a-check-of-the-feed-and-of-panics.md) left two random blocks untraced, and blamed the order of a scan. Their texts are lost, so we drew 300 statements of that shape on three rows, half of them under a handler for 23505. PostgreSQL ran each on all six orders of the rows.

| Outcome | Statements |
|---|--:|
| The same rows | 287 |
| PostgreSQL's rows under another order | 4 |
| PostgreSQL's rows under no order | 9 |

So the guess was only partly right. Of the nine, seven do not read the deleted rows, so PostgreSQL deletes after it has inserted. In the other two, each new row needs a key that another has yet to give up.
PostgreSQL checks each row as it is inserted, and gives 23505, which a handler hides. We check at the end of the statement, as the standard and our manual say, and the statement succeeds with no duplicate.

We keep that. PostgreSQL promises no order among the parts of such a statement, and to copy its error would refuse statements whose result is right. The script `other_answers` has both forms.

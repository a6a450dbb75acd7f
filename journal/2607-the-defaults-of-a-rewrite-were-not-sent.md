# The feed did not send the defaults that a rewrite gave

Status: current.
Subject: The change feed (bug).

An independent check added a `serial` column after a savepoint, and another as a primary key. A publication of `insert, update, delete` got none of the values.

Both statements rewrite the table, and such a publication gets nothing for a rewrite. If that adds a column with a volatile default, all rows are now deleted and inserted again, as they are if the transaction has also written the table.
Updates would not do, as the key may be new. A publication that lacks one of the three operations still gets nothing, as in PostgreSQL.

Test: `TestTheDefaultsThatARewriteGivesArrive`.

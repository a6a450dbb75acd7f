# A duplicate of a row that the statement had locked was called a conflict

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found that `INSERT INTO t SELECT * FROM t WHERE id = 1 FOR UPDATE` gave 40001 every time, with no other client. A client that retries never ends. PostgreSQL gives 23505.

An autocommit statement leaves uniqueness to its commit. That found a write which expected no row beside a locked read which expected one, and blamed a rival.
An earlier fix had covered only the same contradiction from a `DELETE` in a `WITH`, which was the first of the check's three cases.

Such a statement now checks its keys itself, as one in a block does. To do so after every locked read would have been shorter, but would cost a round of calls to each statement with `FOR UPDATE`.

Test: `TestScripts/portable/corners`.

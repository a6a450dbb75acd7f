# A rollback fails if DDL has committed part of the transaction

Status: current, for jobs; other DDL is transactional since [450](450-commit-ddl-at-a-gate.md).

DDL runs as a job, and first commits the writes before it. `BEGIN; DELETE ...; CREATE TABLE ...; ROLLBACK` said so only in a NOTICE, which
most drivers drop, and then reported a successful rollback with the rows gone.

We could have refused DDL in a block. Migration tools wrap their DDL in one and nearly always commit, so that would break the common case to
protect the rare one. Transactional DDL is the real answer, and a larger piece of work.

So a block and each of its savepoints list what has been committed since they began. Every way to roll back undoes what it can, and
then fails if its list is not empty. A statement that was skipped by IF NOT EXISTS, or a build that failed, adds nothing: only the writes before it count.
Settings used to be committed by DDL too. They are now rolled back like any others.

The code is 2D000, invalid transaction termination. It is not in class 40, since clients retry those. When an error causes the rollback, as in a
query of several statements, there is only one error to send. It keeps its SQLSTATE, on which programs branch, and the list is added to
the message, since many drivers show no detail. The three codes that invite a retry become 2D000, or the client would repeat the committed writes.

A client that disconnects in such a block is told nothing beyond the WARNING that the DDL gave.

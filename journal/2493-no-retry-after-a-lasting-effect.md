# A statement is not run again after a lasting effect

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check had an `UPDATE` call `setval` or `pg_advisory_unlock`, and then meet a conflict. The node ran it again unseen: numbers were drawn twice, and a lock that was held twice became free.

Four loops run a statement again. One of them knew of one effect, an advisory lock that was taken. Now the session counts lasting effects, and all four stop once the count has moved.
Every volatile system function has one unless it is listed as repeatable or returns false, so a new function is safe by default. So has a routine's `PREPARE`, or its `FETCH` or `CLOSE` of an older cursor.
A statement that began with commit dependencies starts again before its first effect, because its restart has no error that a client could be given.

By reading we found that a second attempt also saw the first one's `currval` and `lastval`, and could so store the wrong parent's id. Those are now restored with the settings.

The cost: such a statement gets the 40001 or 40P01, as in PostgreSQL. One that draws from another sequence than the last copies the session's map of values.

Test: `TestAStatementIsNotRunAgainAfterALastingEffect`. It forces only the loop of ordinary writes.

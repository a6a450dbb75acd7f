# A RETURN body took its argument's collation

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: a unique index on such a function admitted a duplicate.

**The cause.** 3071 gave every call the collation of its arguments. PostgreSQL binds a `RETURN` body once, with the default one. The test had pinned the wrong guess.

**The fix.** Such a call takes none.

**The test** is `TestEachCallHasItsOwnCollation`.

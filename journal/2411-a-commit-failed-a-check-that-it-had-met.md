# A commit failed a check that it had met

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. After another's `DROP INDEX` in a block, or `COMMENT ON`, an open block's `COMMIT` got 23514 from an old `CHECK (starts >= now())`.

**Cause.** After any DDL on its table a commit enforced all the checks again, with the time of the commit for `now()`.

**Fix.** It keeps its transaction's time. That is not enough for `statement_timestamp()` or a changed time zone, so it also skips a check that is not immutable if all its statements have known it.
To compare only the first definition with the last would let a row in that was written between a drop of the check and its return.

**Test.** `TestAnOpenBlockIsHeldOnlyToTheChecksThatItHasMissed`.

# A replaced version of a row failed a block after a rewrite

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a block inserted a NULL and then updated it. Another rewrote the table with `SET NOT NULL`, and the `COMMIT` got 23502, which no client retries.

**The cause.** `convertRows` converts and checks every version, since a savepoint may bring one back.

**The fix.** If a replaced version does not fit, the block cannot follow the rewrite, and gets 40001.

**Rejected.** Skipping that version would let the block commit, but the buffer does not know which savepoints are live.

**The test** is `TestARewriteDoesNotJudgeABlockByAVersionThatItHasReplaced`.

# Read the words now and today at the time of the transaction

Status: current.

**How it showed.** An independent check stored a stale time with `'{now}'`, which a cached plan had kept. As a parameter or in `COPY`, `now` was the clock's time, and so differed from `now()`.

**Cause.** The binder left such words to the execution only in a scalar, and the parser of dates knew only the clock.

**Fix.** The binder defers them in arrays too. Parameters, lifted literals, `COPY` and casts spell the word out at the transaction's time before they parse it. A stored text `now` that a shard casts to a time is still read by that shard's clock.

**Test.** `test/sql/testdata/portable/literals`, and `NowIsTheTransactionsTime` in `TestSessions`.

**Cost.** None.

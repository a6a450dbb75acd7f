# Trying to break the fixes for wide rows and timeouts

Status: current. An independent check of journals [1050](1050-charge-wide-rows.md) to 1053.

## Two new refusals, both fixed

**A scan for one row got 53200.** On a node of 256 MB, 200 sessions ran `ORDER BY id LIMIT 1` over rows of 1 to 100 KB. It failed 682 times of 1,824, and at `ee25312` never.
Asking again for withheld pages was a second round, which made the scan a long one, and only so many of those are admitted. That round no longer counts, as its rows are charged already.
The same load then had no error (`TestAScanIsNotLongBecauseItsFirstPagesWereWithheld`).

**Idle cursors could keep everyone from any row above 64 KB.** Once they held half of the quota for wide rows, a read by key waited 30 s and failed.
A transaction that holds nothing of that quota now gets one row of up to 256 KB without waiting (`TestIdleCursorsDoNotKeepOthersFromAnOrdinaryRow`).
The cost is that the quota can be passed by an eighth, which is 2% of `--memory`. Scans of such rows, and reads of wider ones, still wait behind those cursors.

## Still open

The values that a call for locks returns are bounded by the size of the quota, but not charged to it. So each statement can hold that much before it gets 54000.
One took a node of 512 MB to 578 MB, and four at once took one of 256 MB to 334 MB (`TestKnownBugLocksOnVeryWideRowsPassTheMemory`).
We did not try a fix. A charge would come while the statement holds row locks and part of the quota, so it could not safely wait, and to fail would refuse statements that now succeed.
The way out may be to lock without values, and then to read the rows in charged batches.

## What held

- 24 sessions with a timeout of 400 ms wrote on three nodes, of which one or two were paused again and again for 3 to 5 s. Of 45,375 transactions, the 456 with a definite error left nothing,
  and the others took effect once. Only two got 40003. No key stayed blocked.
- By reading, a commit that gives up is like one whose gateway has died. A fence stops its late prepare, the gate decides its DDL, and its advisory locks are kept until the shards would refuse it.
- Upserts, ordered scans, lookups and `FOR UPDATE` over rows of 10 bytes to 1.5 MB agreed with a model, in a short run.
- A holder of an advisory lock that polled a row with `NOWAIT` and `SKIP LOCKED`, after a wait that had timed out, caused no 40P01.
- A `COPY` whose client is silent notices a cancel or a timeout only at the next message. So does PostgreSQL 15's, and both then give 57014.
- The probe of a half-closed connection, the clipped log and the checkpoints were only read, and their tests repeated.

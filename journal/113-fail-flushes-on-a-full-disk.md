# Fail work that needs a flush when the disk is full

Status: current.

The changes for speed ([91](091-wake-fewer-threads.md) to [111](111-log-apply-must-not-wait-for-gc.md)) landed close together, each tested
by itself. We then went through what they did to each other, and to the tests.

## `check_index` hung on a full disk

**Symptom.** With no space at all, `check_index` never returned. We suspected it in
[102](102-scan-sst-files-directly.md), and a new test showed it.

**Cause.** An SST scan reads only files, so it begins with a flush. Pebble's writes wait for space
instead of failing ([54](054-wait-on-a-full-disk.md)). So the flush waited, and the statement with it.

**Options.**

| | Why not |
|---|---|
| Give the flush a deadline | A paced flush on a healthy disk may take long. We would have to guess. |
| Refuse once the disk counts as full | The reserve is there for flushes. A check works in it, and should. |
| Fall back to a cursor | Two ways to read an index, one of them hardly ever run. |
| Ask the file system whether a write waits for space | Chosen. It is exact. |

**Fix.** `Store.File` fails while one of Pebble's writes waits for space. A check, and each phase of a
build, then fails with 53100. The flush itself stays queued, and ends when there is free space. So does a
build's rollback, which goes through the log; its job shows the error meanwhile.

**Why tests missed it.** They filled the disk under reads, writes and a build's own files. Before SST scans, reading an
index wrote nothing. Now: `TestWorkThatMustFlushFailsOnAFullDisk`. It covers a check, a scan and a verification, but
not the search for duplicates.

## A test that missed its race

`TestTrapPreparedDuplicateOutlastsTheIngest` needs a duplicate's entry checked before the ingest, while
another part of its commit is late. It held the gateway between two prepares. Since
[94](094-send-prepare-results-at-raft-commit.md) that holds all the shards that the gateway leads. If the entry is
on one of them, it is checked after the ingest and gets a waiver, and the test passes without its race.

Now each of two values is written through each of the three nodes. Two of the three cannot lead the
entry's shard. In a run that logged its waivers, four attempts of the six had none. The test also took any
`waiting_for` to mean that the job had reached the write, and in one attempt that was a wait for a lease.
It now waits for the exact reason that it expects.

Every point and switch that a test, a plan or the nemesis names still exists. Two that nothing named are gone.
All 11 scenarios with a safeguard switched off were still caught at the first attempt, in one run.

## Refused after the space was back

**Symptom.** That test later failed in a whole run: with the disk freed, one write went through and the next got 53100.

**Cause.** The disk is looked at every 100 ms, and each shard copies the answer at its own tick. A brief spell of fullness reached the shard after it had ended.

**Fix.** A shard that is about to refuse a write asks the disk again. That costs nothing while there is free space. The
test is unchanged. With 24 copies running side by side, ten times each, it failed 69 times before and not once after.
The other tests keep a disk full until they have seen it refuse, and so missed this.

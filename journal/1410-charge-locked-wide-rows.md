# Locks on wide rows, and the blocks under them, passed the memory

Status: current.

**How it showed.** Four statements that locked rows of 6 MB took a node of 256 MB to 334 MB ([journal 1215](1215-trying-to-break-the-fixes-for-wide-rows-and-timeouts.md)).
So did 32 clients that each read one such row by its key (286 MB), or met it in an upsert (346 MB), or only scanned another index of its table (293 MB).

**The causes.** The values that a call for locks returned were not charged, nor were those that an upsert kept, nor the old versions of rows that had moved.
And Pebble holds the blocks in use outside its cache and Go's heap: one for a point read, one for each level in a scan, and up to twelve in a compaction. Each may have a row of megabytes.

**The fix.**

- A batch still asks for all its locks at once, which keeps their order. Its values are charged as they arrive, and dropped if there is no room. It then asks again for a quarter of the rows, and for a single one it waits.
  Values that may be held during a wait for a lock get only half of the quota, since the lock's holder may need the rest. An unchanged row uses the value that was read already (`table/lock_values.go`).
- A store notes its widest value. From 256 KB on, the readers for gets, scans and samples take turns with a quarter of its memory, and the cache and the heap make room for compactions (`store/wide.go`).
- A block ends before a value that would overfill it. Files stay readable by earlier releases.

The charge for locks alone left the peak at 264 to 280 MB. With turns for point reads only, and the room for compactions, it was up to 291 MB. With turns for scans too it was under 230 MB.

**The tests.** `TestLocksOnVeryWideRowsStayWithinTheMemory`, `TestManyClientsTakeTurnsWithAVeryWideRowEach`, and for the answers `TestABatchOfLocksGetsRowsThatHaveGrownWide`.

**The cost.** A statement no longer gets 54000 for a wide batch. But it may fetch a value several times, and like a read it gets 53200 after waiting 30 s for a wide row.
Once a node has met a wide value, and until it restarts, its cache is smaller by twelve such values, or by half. All its tables then share the turns:
with a row of 6 MB, a node of 256 MB runs two point reads or one time slice of a scan at once, and one of 2 GB runs 24 or six.
Values of 1 to 8 KB may lie fewer to a block. None of these costs was measured.

**What is not counted.** One reply for each statement, between its arrival and its charge. And after a restart, whatever begins before the store has met a wide value again.

# A scan's flush waited behind stalled writes

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

**Who found it.** An independent check, while tracing [2530](2530-a-scan-waited-for-the-manifest.md). It proposed the fix and its test.

**How it showed.** A build or a check that must flush waited for space, where it should give 53100 ([113](113-fail-flushes-on-a-full-disk.md)).

**The cause.** Pebble's `AsyncFlush` is asynchronous only once there is room for another memtable. We refused to call it while a write waited for space. But a flush that is merely slow stalls writes too, and may meet the full disk after our call has begun.

**The fix.** The flush has a goroutine of its own, and its callers watch the disk meanwhile. There is still only one at a time, and `Store.Close` waits for it.

**What was wrong at first.** A caller first waits for the flush before its own, and took over that one's error. One failed flush would then have failed every later scan. Now only a flush's own callers get its error.

**The test.** `TestTrapAFlushBehindStalledWritesFailsOnAFullDisk`.

**What is left.** By reading, Pebble's `Compact` can wait in the same way, so a `VACUUM FULL` that meets such a stall waits for space.

**The cost.** None.

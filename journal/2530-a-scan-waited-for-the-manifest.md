# On a full disk, a scan waited for the manifest

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

**Who found it.** CI. `TestWorkThatMustFlushFailsOnAFullDisk` hung for two minutes, in about one run of 150 on crowded cores. An independent check traced it, by the goroutines of six such runs of `32c6bd69`, and proposed the fix and its test.

**The cause.** `Store.endedFlushes` took a snapshot and closed it, only to wait for Pebble's mutex. But closing a snapshot also looks for a compaction to start, and that takes the manifest's lock.
If the disk fills after a flush or a compaction has written its files, its write of the manifest waits for space with that lock held. Every SST scan then waited too, and never came to the place where it would give 53100.

**The fix.** It calls `DebugCurrentVersion`, which takes the mutex and nothing else. Pebble 2.1.7 still installs a flush and reports its end under one hold of that mutex. The call is meant for debugging, so read it again when Pebble is upgraded.

**The same mistake elsewhere.** `Metrics` takes the manifest's lock too. No scan calls it. Its callers are about to write, or run in the background.
Three more waits on the same path have their own entries: [2531](2531-a-flush-behind-stalled-writes.md), [2532](2532-a-build-waited-for-a-dropped-index.md) and [2533](2533-a-build-waited-for-a-full-log.md).

**The test.** `TestTrapAnSSTScanDoesNotWaitForTheManifestOnAFullDisk` lets only the manifest's write meet the full disk, and so fails each time without the fix. The cluster test is unchanged.

**The cost.** None.

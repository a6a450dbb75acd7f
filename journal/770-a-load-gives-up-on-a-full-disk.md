# A build on a single node gives up if the disk fills during a load

Status: current.

**How it showed.** `TestWorkThatMustFlushFailsOnAFullDisk` hung in up to half of its runs, once an only replica flushed behind each ingest ([641](641-check-the-store-before-pebble-deletes.md)).

**The cause.** A load that has written its files then writes to the store and to the log, and both wait for space. A shard that had gone on to its verification did fail,
but the dispatcher asks for that result only after the last load. The flush merely widened the window, so making the flush fail would have left the hang in the ingest and in the log.

**The fix.** When a node is polled, it reports such a load as failed with 53100 if it has the shard's only replica and its disk has nothing to spare. That is the limit at which a build's own files fail.
With several replicas nothing changes: another can take the task, and a build whose majority is full waits for space.

**The test.** `TestABuildGivesUpIfTheOnlyDiskFillsDuringItsLoad` hangs without the fix. The older test is unchanged.

**The cost.** A build fails that might just have fitted into the disk's reserve.

# On a full disk, a build waited for the removal of another index

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

**Who found it.** A reading of the code, after [2530](2530-a-scan-waited-for-the-manifest.md). No run of a cluster has shown it.

**The cause.** A load and a verification ask whether a replica has an SST set. A set's marker is visible a moment before it is durable, so the question took `ingester.mu`, to wait for an ingest that is under way.
But GC holds that mutex while it removes a dropped index, and so does any other build's ingest. Both can wait for space. The asker was not yet delivering files, so nothing reported it as failed ([770](770-a-load-gives-up-on-a-full-disk.md)).

**The fix.** An ingest notes which set is arriving, and the question waits only for that very set. It reads the marker first and the note second, so a marker without a note belongs to an ingest that has returned.

**The option that we left.** Answering "no" during the ingest would need no wait at all. But a second try of a load would then build files that are just arriving.

**The tests.** `TestAQuestionAboutAnSSTSetDoesNotWaitForGC` fails without the fix. `TestTrapAnSSTSetIsNotReportedBeforeItsFlush` fails if the question waits for nothing.

**The cost.** None.

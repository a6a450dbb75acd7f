# A paused sort that waits for pages leaves its slot

Status: current.

**How it showed.** A node was lost in a build's load phase, and the build was paused while its shards were scanned again. An index on another table of 100 rows then did not end until the first build was resumed.
An independent check showed this on `d48e71f`, passed twice on later code, and then showed it again. It depends on how many sorts are waiting at that moment.

**The cause.** A worker gives its slot up when it notices a pause, and it looked only after doing some work. A sort that waited for the paused scan's pages did none.

**The fix.** Such a sort looks for a pause five times a second. The case then passed eight runs of eight.

**Test.** `TestAPausedSortThatWaitsForPagesLeavesItsSlot`.

**The cost.** A timer for each page.

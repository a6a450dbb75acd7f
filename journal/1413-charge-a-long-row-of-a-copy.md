# A long row of a `COPY` was not charged

Status: current.

**How it showed.** One `COPY` whose CSV had an unclosed quote took a node of 256 MB to 346 MB. Each further connection could add as much.

**The cause.** A reader held a row of up to 64 MB, and its copies, on no account.

**The fix.** While a row of over 64 KB is read, it is charged as a message is. It first waits for enough for 1 MB, and then for half of the quota, so that rows take turns and do not deadlock.
Beyond that it takes what is free, or gets 53200. A client that stalls within such a row while others wait is disconnected, as within a message.

**The test.** `TestLongRowsOfACopyAreCharged`.

**The cost.** A row has the limit of a message: 14 MB on a node of 256 MB, and 30 MB on one of 512 MB. Such nodes read one row of over 1 MB at a time. The buffers of a long row are not reused.

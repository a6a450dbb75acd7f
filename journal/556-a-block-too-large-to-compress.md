# A build sends a block that is too large to compress as it is

Status: current.

**How it showed.** A covering index on a table with one row of just under 8 MB was retried for ever.

**Cause.** The row's entry took its block past the largest that the compressor accepts, and that error counted as a passing one.

**Fix.** Such a block is sent uncompressed, after a byte that no compressed block begins with.

**Test.** `TestAnEntryCanBeAsLargeAsARow`.

**Cost.** A node of an earlier release takes that block for a corrupt one. So during an upgrade such a build still waits, as it did, until the nodes are upgraded.

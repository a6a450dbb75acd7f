# Avoid Pebble's EstimateDiskUsage, which has a data race

Status: current.

**Symptom.** Once in three runs of all the tests under the race detector, a node reported a data race, with Pebble's `EstimateDiskUsage` on one side.

**Cause.** Pebble 2.1.7 caches sums on the nodes of its tree of files, in a slice, and writes through pointers into that slice without a lock.
Its other users of these sums hold the database's mutex. `EstimateDiskUsage` does not, and may grow the slice while another writes to it.
By our reading the worst outcome is a stale sum, never a wrong row. We called it for every report of a shard's size.

**Fix.** `Store.FileBytes` adds up the listing of the files instead, as `Discard` and `RawBytes` already did. The listing uses none of those sums.
It walks all the files, where the old call walked a tree. We did not measure that cost.

**Why it was rare.** A report must meet a node of the tree that is new, just as Pebble does. No test forces that.

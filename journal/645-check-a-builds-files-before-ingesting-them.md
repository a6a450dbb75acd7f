# Each replica checks a build's files before it ingests them

Status: current.

**How it showed.** One byte went bad in a temporary SST file of an index build. All three replicas ingested it. One dropped its store and could never be refilled, the others counted as damaged, and the build was retried without end.

**The cause.** The files are copied as bytes, and Pebble reads only their ends when it ingests them. Every other way between replicas sends keys and values, which are read under checksums.

**The fix.** `shard.Host.Ingest` checks every block first. The delivery fails, and the task's next try writes the files again. Damage after the check stays on that node.

**The test.** `TestADamagedFileOfABuildReachesNoStore`.

**The cost.** Each replica reads the files once more, normally from the page cache. That was not measured.

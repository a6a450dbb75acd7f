# A build leaves the disk's reserve

Status: current.

**How it showed.** On a nearly full disk, inserts into another table failed with 53100 while a build ran, although the finished index fitted. That breaks P4.

**Cause.** A build asked beforehand that 64 MB stay free, and then wrote until the disk refused. The shards refuse writes below a reserve of up to 512 MB.

**Fix.** `disk.Spare` is what lies beyond the reserve and a margin. The estimates of builds and splits are held against that, and a build's files are written through `disk.JobFS`, which is full once nothing is spare.

**Test.** `TestAJobLeavesTheReserve`.

**Cost.** A build or a split needs up to 512 MB more free space than it did. So does a `check_index` that spills.

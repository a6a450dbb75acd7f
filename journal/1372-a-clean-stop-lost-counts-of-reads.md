# A clean stop lost some counts of reads

Status: current.

**How it showed.** While it attacked [1371](1371-a-count-was-shown-before-it-was-stored.md), an independent check stopped a node cleanly under load. `ledgerline.indexes` then lacked some reads, which only a crash should cost.

**The cause.** The node stored its counts for the last time, and only then handed its shards over. It served reads in between.

**The fix.** It stores them after the handover. A shard that finds no successor in time can still serve a read after that.

**The test.** `TestACleanStopKeepsTheCountOfReads`.

**The cost.** None.

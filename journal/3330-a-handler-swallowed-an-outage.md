# A handler caught an outage

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. While a shard had no majority, `EXCEPTION WHEN OTHERS` caught its 57P03. A function returned its fallback for a row that exists, and an `UPDATE` committed without its trigger's write.

**The cause.** Only 40001 and XX000 were kept from handlers.

**The fix.** So are all errors that report a fault of the cluster: 57P03, 57P01, 08006, 40003, 72000, XX001 and XX002. A routine's own `RAISE` of those can still be caught. For a lack of memory or disk, see [3400](3400-others-caught-our-limits.md).

**The test** is `TestAHandlerCatchesNoFault`. It uses 72000, which needs no outage. We ran the original check for 57P03.

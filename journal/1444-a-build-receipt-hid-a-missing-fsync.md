# A build's receipt hid a missing fsync from the checker

Status: current. It corrects [1440](1440-a-receipt-for-each-build.md).

**How it showed.** In an independent check, both attempts of `TestCatchesMissingSafeguard/fsync` ended with shards that stayed down, so the checker could see no lost write.

**The cause.** A build had ended before the power cut, and its receipt rightly stopped the shards. The switches that take a safeguard away turned off only the receipts of commits.

**The fix.** They turn off both kinds. A binary without fault points is unchanged.

**The test.** `TestCatchesMissingSafeguard/fsync`, unchanged.

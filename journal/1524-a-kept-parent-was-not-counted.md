# A kept parent was not counted as a replica

Status: current.

**How it showed.** By reading. Torture finds a replica that is never erased by comparing `ledgerline_replica_hosted` with the map.
Since [journal 1520](1520-keep-a-parent-until-its-children-serve.md) a parent stops before it is erased, and left that metric when it stopped. So the check could not see a parent that stayed for ever, and neither could an operator.

**The fix.** A replica counts until its data is deleted, as the metric's help says.

**The test.** `TestAKeptParentCountsAsHosted`. Torture with splits passes with the check restored, so it found no such parent.

**The cost.** None.

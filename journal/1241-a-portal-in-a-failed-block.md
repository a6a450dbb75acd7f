# A portal in a failed block reports the failure

Status: current.

**How it showed.** An Execute in a failed block got 34000, where PostgreSQL gives 25P02 ([752](752-trying-to-break-the-fixes-for-locks-and-portals.md)).

**The cause.** A block without savepoints closes its portals as it fails, to release their snapshots.

**The fix.** In a failed block, a portal that is not found gets 25P02.

**Test.** `TestAPortalInAFailedBlockReportsTheFailure`.

**The cost.** So does a name that never had a portal, for which PostgreSQL gives 34000 even there.

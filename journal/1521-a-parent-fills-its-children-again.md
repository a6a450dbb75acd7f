# A parent fills its children again

Status: current.

**How it showed.** With every disk from before a split, `--trust-disk` announced the loss, but no query answered ([journal 1446](1446-disks-from-before-a-split.md)).

**The cause.** The map has only the children, which are blank or still filling. Nothing ran the parent, which has the rows, some only in its log.

**The fix** ([`split/refill.go`](../internal/jobs/split/refill.go)). A node that has the parent and `--trust-disk` first makes sure that a shard in its range is lost: either its leader says that it is filling,
or every node of the cluster says that it has no replica. It announces the loss, and has the parent's nodes run the parent again. Their ordinary recovery picks the best log.
The leader has the absent shards founded again, seals the parent, copies it with a split's own code, and activates them. Each key goes to the live shard that owns it, so the number of splits since does not matter.
If a child has its rows and was split in turn, the work is left to that child. Then the parent is erased by the rule of [journal 1520](1520-keep-a-parent-until-its-children-serve.md).

Taking the split back in the map was rejected. Every gateway relies on a switch being final, and it would throw away a sibling that has good copies.

**The tests.** `TestShardsAreFilledAgainIfEveryDiskIsFromBeforeTheirSplit`, `TestShardsAreFilledAgainFromTheMiddleOfTheirSplit`, `TestShardsAreFilledAgainFromBeforeTwoSplits`,
`TestShardsAreFilledAgainFromTheOnlyCopyOfTheirParent`, `TestOneTrustedDiskFromBeforeASplitGivesUpNothing` and `TestARewoundParentWaitsForAPrepareUntilItGivesUp`.

**The cost and the limits.** There are two new calls, `split.revive` and `split.refound`, and no new stored format. Every node must run this release, and answer or be removed.

- The parent needs a majority of its own nodes, though they may be empty. If most have been removed, it stays on disk and its children stay down.
- A prepare whose outcome no other participant can tell within 30 s is aborted, and logged. That is part of the announced loss.
- The rows of a table that was rewritten after the disks' time are given up, as they are without a split.

**The other erasures.** A replica that has moved away, or whose node was removed, is erased only when a majority of the voters say that they have applied its removal, and never on etcd's word alone
(`TestDisksFromBeforeAMoveKeepTheirReplicas`, which passed without a change). The children of a split that was rolled back are erased on its word, but have only what their parent gave them, and that goes on.

# The witnesses must leave no shard a majority

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md). It closes a part of the bug: see the end.

## How it showed

Three machines of five that were frozen together confirmed each other's time, while the other two had a shard's majority and went on committing ([journal 1490](1490-more-witnesses-and-the-timekeeper.md)).
With real processes that gave a stale read in two runs of three.

## The fix

Journal 1490 sketched reads that hear from their shard's majority. A gateway does not know a statement's shards when it takes the timestamp, so it now hears from a majority of *every* shard.
A round goes on until no shard has two holders that have not answered (`placement.Map.Cover`), or until seven nodes have answered. If neither happens, the timekeeper must vouch ([journal 1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md)).
So every commit has had the vote of a witness or of the gateway, which was running then. No message is new.

The tests are `TestMostMachinesThatWereFrozenTogetherServeNoStaleRead`, `TestMostMachinesThatWereFrozenTogetherDoNotConfirmEachOther`, `TestARoundGoesOnUntilEveryShardIsCovered` and `TestWitnessesCoverAShardIfOneHolderAtMostIsMissing`.

## The cost

- Up to four nodes, nothing changes. From five to thirteen, a round asks up to all other nodes but one, and at most seven, where it asked half.
  With five nodes on four busy cores, and a client on each, reads by key fell from about 6,100 a second to between 4,000 and 5,500.
- When two nodes that share a shard are lost, and fewer than eight are left, statements on *all* shards pause for 6 to 9 s. They then need etcd and the timekeeper, until a node returns or is removed.
  With five nodes of which two were down, the other shards went on at once.

## What is still open

[Journal 1532](1532-no-bound-on-the-witnesses.md) has since removed the bound of seven witnesses, under which eight machines confirmed each other.

**All nodes but one of each shard, frozen during a commit wait** (`TestKnownBugAllButOneMachineFrozenDuringACommitWaitConfirmEachOther`). A replica votes for a commit before its timestamp has passed.
If the witnesses are all frozen just then, the remaining node acknowledges the commit, and they wake with a time below it. The lag is at most that commit's wait: under a millisecond as a rule, and up to a read lease after a change of leader.
The test shows this in the clock alone. To close it, a node would have to hear from every other, so the loss of any one would stop all statements for 6 s. Or followers would have to read the timestamps in entries that they have not applied. Neither was built.

Two more cases were found by reading, and [journal 1535](1535-breaking-the-witnesses.md) shows both. The remaining nodes can change the catalog, if they have etcd's majority and the change needs no shard. And the gateway judges by its own copy of the shard map, which misses moves that were made while it was frozen.

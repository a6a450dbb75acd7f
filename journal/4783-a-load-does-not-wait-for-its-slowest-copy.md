# A load ends soon after a majority has its files, and the other copies go on behind it

Status: current. It changes [78](078-build-sst-files-on-one-replica.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

In an earlier trial on 250 borrowed VMs, whose code and raw results were not kept, half of a build of 15.6 s was the wait for the slowest replica's copy.
Once a majority had the files, a load gave the others at least 3 s, and up to twice that. Among thousands of copies some are always slow, and the phase ends with its last load.

The wait had a reason. A replica appends the Raft entry that records a set only once it has the set. One that missed the copy fetched the entries from a peer, in the nodes and several times as slowly.

## The options

| | |
|---|---|
| A shorter wait, and then the fetch | Rejected: it sends the slowest replicas down the slowest path, at ordinary priority. |
| A replica appends the entry without the set | Rejected: it would count toward a majority, and might lead, without data that its log promises. |
| **A short wait; the copy outlives the job, and the replica waits for it** | Chosen. |

Nothing changes in what is safe: the entry still needs a majority with the leader, and the state is the one that the end of the long wait always led to.
The wait is now half of the time that the majority took, and at least 250 ms. Either side gives a copy up after 3 s without progress, and the replica then fetches as before.

**The price:** until its copy ends, the slow replica's log stands still, so the shard has no replica to spare. That is why there is a wait at all.

The gain has not been measured on many machines. `TestABuildDoesNotWaitForItsSlowestCopy` shows the order of events.

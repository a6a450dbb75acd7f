# A replica appends the log entry for an SST set only once it has the files

Status: current.

## The problem

A backfill's files reach each replica outside the Raft log, and a small entry then records that they are in
([29](029-ingest-outside-the-raft-log.md)). A replica could append and acknowledge that entry without the files, and fetched them only when it
came to apply it. So the majority that had the entry and the majority that had the files could differ.
[77](077-review-of-sst-ingestion.md) and [84](084-decline-a-snapshot-that-erases-an-sst-set.md) closed two ways in which the last copy could go, and left a third.

`TestAShardOutlivesBothReplicasThatIngestedAnSSTSet` stages it. Nodes 1 and 2 ingest, and the entry commits. Node 2 loses its disk, and catches up
from node 3, which has the entry but has not applied it. Node 2 now counts as recovered. Then node 1 loses its disk. A majority had its log at every
moment, yet on the old code the shard served nothing for the minute that the test waits.

## Options

Only the last was built.

| | |
|---|---|
| Log the entry only when every replica has the files | One node that is down would stall every build. |
| Go on without the files, and build them again | The entry may be long past, and the index published. That needs a state for a short index, a repair job, and an answer for readers meanwhile. |
| Count a replica as recovered only when it has applied its log | The second loss then falls outside our assumptions, but the shard stops all the same. |
| **A replica appends the entry only once it has the files on disk** | Chosen. |

## The rule

The files count as a part of the entry, which is what other systems call sideloading. A follower that is sent such an entry without having the files
appends what comes before it, fetches the files in the background, and takes the entry when the leader sends it again. Raft's own guarantees then cover the files.
A committed entry is on a majority, so the files are. Every later leader has the entry, so there is always a peer to fetch from.

That made three mechanisms needless, and they are gone: the count of holders against the voters at the entry's place in the log, the gaps that a
snapshot named so that a receiver could decline it, and the leader's copying of files from that receiver.

If the index has been removed by the time that a follower asks, the follower stores only the marker. The removal is committed, so nobody will read the index there.

## What it costs

Nothing in a healthy build: the job still copies the files to all replicas first, and waits until a majority has them. That is now for speed alone.

A replica that missed the files acknowledges nothing until it has fetched them. If a second replica fails meanwhile, the shard's writes wait for the
fetch, as they would for a snapshot. Before, they went on, with the files on one disk. We did not measure that wait.

Applying still checks for the files, and fetches them if they are missing. Only a disk that was put together from a log and an older store needs that.

Eight torture runs passed on this and the next two entries' changes, with 236 fetches of files among them (`bench/results/stopped-shards.txt`).

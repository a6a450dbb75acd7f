# Open bugs of memory, builds and cut links

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

Independent checks showed each of these on real clusters. None gives a wrong answer, and no fix has been tried, since those that did came first. [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md) has the symptoms and names the tests.

| Bug | Cause |
|---|---|
| A waiting stream fails sorts | `feed.Claim.Read` reserves 6 MB for the stream's life, at low priority, and so from half of the statements' quota. `TryAcquire` overtakes no waiter, not even such a one. |
| A fill of wide rows | `loader.push` meets the charge of its own committing batches with an empty batch, and does not wait for them. |
| A row's whole history | A segment ends only where the key changes, and `segmentReader.open` opens all its files. |
| Dropped indexes | `state.indexes` keeps each for good. Every drop copies the map, and every renewal of a read lease walks it twice. |
| Idle priority | `endStrays` ends threads until none is idle, and the first thread cannot end. |
| A bad temporary file | The load is tried again, but nothing forgets the scan that owns the file. Only another replica could get past it. |
| A trigram index fails a `DELETE` | The gateway derives every entry, and all count toward the transaction's size. |
| A key for an empty table | It takes a block's path. `Change.Interrupts` leaves out a change of the primary index, so no empty version outwaits a lease first. |
| A detached `IF EXISTS` | It is applied when the statement is translated, and the job does not remember it. |
| A lone call of a routine | Read, and not traced: its commit lies outside the loop that runs a lone statement again. |
| A shard bounces | `Transfer.cost` counts a statement and a request as equal, so the shard seems to fit on a peer. Each transfer ends the streak that leads to a split. |
| A third is declared dead | `isOutage` leaves each zone out in turn, whether or not it is lost. |
| `status` hides a wait | `judgeWaits` drops every awaited node that answers `status`. Two empty replicas do not count toward each other's quorum. |

These have no test, because we found none that is quick and shows its bug on a starved machine too:

| Bug | Cause | What a test needs |
|---|---|---|
| Stalled readers of wide rows | `conn.beginWait` does not note the quota for wide rows as held. | Over 10 s of real time |
| An unreachable node keeps a table locked | `nodesConsent` passes over a silent node only once its lease has ended, and the node renews that. | A short lease that never lapses |
| Its `status` is healthy | Findings come from that node alone, and a link is reported only if a detour works. | The verdict after the failure detectors' timers |
| Members of etcd take no detour | `discover`, `tryStart` and `addLearner` call their peers directly. | A cut of those calls, for which there is no fault |
| The balancer keeps its role | `Balancer.Run` does not resign when it has no lease. | An etcd of its own, and the failure detectors' timers |
| A far replica | The log records the files once a majority has them. After the leader's death the fetch begins again, at 128 KB for each round trip. | A slow link, and leaders that stay put |

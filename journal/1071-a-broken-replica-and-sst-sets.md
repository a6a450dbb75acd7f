# A broken replica fetches and serves SST sets, and one that waits for a set does not lead

Status: current.

[225](225-a-broken-replica-stays-in-raft-and-retries.md) left these, known only by reading. Each test waited out its minute on the old code.

| How it showed | The cause | The fix | Test |
|---|---|---|---|
| The broken replica had the only copy of a set, and the shard stayed down. | A fetch was served by the state machine. | It is served from the store. One iterator shows the marker, the index's phase and the entries as of one moment. | `TestABrokenReplicaServesItsSSTSet` |
| With one replica down and one broken, the set's entry never committed. | Only an open state machine could fetch. | The machine that failed goes on fetching until the next rebuild, which waits for the fetch. A retry lets a fetch end first. | `TestABrokenReplicaFetchesAnSSTSet` |
| A replica whose store had lost a set was given the lead, and served nothing. | It said that it was able while `Apply` waited. | It says that it is not, and hands the lead on if it is elected. | `TestAReplicaThatWaitsForAnSSTSetDoesNotLead` |

No message or format has changed, and we know of no cost. A replica whose machine cannot even open, or whose snapshot has failed to install, serves sets but fetches none until a retry succeeds.
That holds a shard up only while a second replica is down.

# Allow a longer silence while large messages stall the nodes, and store a large prepare in pieces

Status: current.

## The problem

Under the race detector on a busy machine, a commit of 26 MB beside a build got no answer in two minutes, and so did one of 36 MB. That broke P4, and failed CI.
We had guessed at the cause three times without success ([282](282-throttle-a-load-by-the-whole-log.md)). This time we logged every attempt, every suspicion and every dropped connection.
The tests ran on four to seven cores, beside two to four busy loops for each core. All figures below are from single traced runs, and no raw results were kept.

There were three causes, each hidden behind the one before.

## 1. The retry caused the stall again

A node that handles such a commit copies it several times. Go cannot preempt a copy, and its collector stops all other goroutines until the copy ends. The profile showed the collector waiting in `suspendG`.
So the node fell silent for 2 to 4 s. After 1.2 s its peers dropped their connections and elected another leader, which aborted the attempt. The next attempt did the same to the next leader.
The 36 MB insert needed eight attempts and 37 s, and with its index entries five attempts and 37 s. On a slower machine none gets through.

Our earlier, more cautious detector had failed because it only delayed the *suspicion*. The connection's limit of 1.2 s and Raft's own election timeout stayed as they were.

| Option | |
|---|---|
| Copy in small pieces | Some of the copies are inside the Raft library and Pebble. |
| Divide a commit among several log entries | It would end the stalls, but needs a new state in the commit protocol. We would do this if transactions were to grow beyond 64 MB. |
| Double the limits after every wrong suspicion | This is the textbook answer. But a node that was really paused for 3 s would then take 6 s to be replaced the next time. |
| Raise the limits after every large message | A healthy cluster would fail over slowly during any large load. |
| **Raise them after a large message and a stall together** | Chosen. For 30 s, a node that has seen both adds a second for every 5 MB to the detector's two limits and to its followers' election timeout. |

Both inserts then committed at the first attempt, in 9 and 11 s. The price is that a real pause in those 30 s takes that much longer to be noticed: up to 25 s after the largest message. A killed node is still noticed at once.

## 2. The catch-up sent 16 KB for each round trip

The write now ended, but the build did not: its catch-up had run for 104 s. A node waits for each replay to commit, and a replay was cut off at 16 KB, which is eight entries of this table.
The bound is there to keep a replay from delaying its shard, and that delay goes with the number of entries. So it is now 512 entries or 256 KB.

We expected that to cure the build, and it did not: the next run spent 109 s there, and a trace showed no replay being sent at all.

## 3. One Pebble block held the whole prepare

The profile showed lookups of small records, such as a query for an outcome, or the collector's look at its queue, each freeing a huge block. A prepare was stored as one value, and Pebble never divides a value among blocks.
So each lookup of a neighbouring key read and decompressed 26 MB, which no shard of the block cache could keep. That went on after the prepare was deleted, until a compaction dropped it.
The nodes were so busy with this that they lost their leases. It costs a cluster without the race detector the same reads.

A prepare is now stored in pieces of 32 KB. Pebble's value separation would have done it too, but builds and snapshots read the SST files directly, and would have had to follow references into blob files.
The build then ended 44 s after its start, and the test passed under the same load.

A commit's record in the GC queue is still one value. It holds only keys, so it reaches megabytes only for hundreds of thousands of rows.

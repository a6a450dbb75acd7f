# Cut the gateway's allocations for a read by key from 23 to 1

Status: current.

## The problem

We suspected the SQL layers of a good part of a request's CPU. A profile of one of three nodes
at peak (8 million rows, 220 µs a request) said less. All from the decoded message to the encoded
answer was 13%, with the sending of calls. `mallocgc` was 11% of the whole node: 4.0 million
objects in 4 s, at over 200 ns each, since each lands in memory that no cache holds.

## Allocations

Counted from socket to socket on one node, which leads every shard. A test checks these counts.

| | Before | After |
|---|---|---|
| A prepared read by key | 23 | 1 |
| The same as text, with a literal | 26 | 8 |
| Ten rows through an index | 74 | 27 |

- A read was a list of shards, each with a list of keys, and so was its reply. Both are now flat,
  and one of a single key decodes in one allocation. Keys and scans are two methods, and are counted apart.
- Calls to several nodes are started and awaited by the statement's own goroutine.
- A session's struct embeds its transaction, and an execution's struct its first scan.
- Bind, Describe and Execute are decoded in place. `pgproto3` allocates for each field.
- Open snapshots are a table of slots, not a map under the lock of live transactions.

**We could not see the gain in CPU.** One run each, in turn, before the calls lost their goroutines:
343 µs a request at 19,000 a second and 225 at peak, against 333 and 221 without the change.
One binary differs from itself by more than that. By the profile it should be about 3%.

## Rounds of calls

Counted from the code, until the client is answered:

| | Rounds | |
|---|---|---|
| Read by key | 1 | |
| Rows through an index | 2 | the entries, then the rows from all their nodes at once |
| INSERT, or an UPDATE by key that changes no index entry | 1 | |
| Any other UPDATE or DELETE by key | 2 | the lock, which returns the row; the commit |
| UPDATE or DELETE through a secondary index | 3, was 4 | the entries, the locks, the commit |
| Two UPDATEs by key in a transaction | 3 | a lock for each, the commit |

The rows of an index's entries were read, and then locked, which returned them again. Under READ
COMMITTED the first reading decides nothing if the index has applied the whole filter, and is left out.
The other levels need it, to tell whether the row has changed since the snapshot.

## Not built

- **The index's node adds the rows that it leads.** On three nodes a lookup makes 2.7 remote calls, and
  would make 2. That is 0.13 of the 3.0 messages of a Tallow statement. On 400 nodes it saves nothing.
- **The row's leader commits an UPDATE that changes index entries.** It trades the lock's call for a
  call to forward the statement. The rounds stay two.
- **Stored bytes straight to the wire.** Decoding rows was 0.4% of the profile.

## Is the client the limit?

The servers use about 7 of 8 cores at peak, so we looked. One cluster, in this order, the first run cold:

| Connections | Requests a second | Server cores | p99 of reads, ms |
|---|---|---|---|
| 128 | 34,900 | 7.1 | 13 |
| 512 | 52,300 | 7.3 | 35 |
| 128 | 48,300 | 7.0 | 8 |
| 256 | 45,400 | 7.2 | 20 |

The two client processes took 1.5 to 2.1 of their three cores. Four times the connections gave less
than a tenth more, which is within the noise. So the client stays as it is.

# A commit that outlasts its lease takes a longer lease of its own

Status: current.

## The problem

The independent check of [journal 209](209-judge-waits-against-a-concurrent-control.md) found that a 26 MB insert under a build never ended, with a lease of 2 s on a loaded machine.
We timed each attempt ([raw results](../bench/results/slow-commits.txt)). An attempt usually began with 1.2 to 1.8 s of its lease left. Deriving took 0.4 to 2 s, and
sending and preparing up to 2.7 s more. A write carries the end that its lease had when the attempt began, and renewals do not reach it.
So shards refused it, and the next attempt was as slow. A build is not needed for this: the table without an index lost attempts too.

## Options

Only the last was built. The others were rejected by reasoning and by those timings.

| | Why not |
|---|---|
| Read the lease's end after deriving, or keep what was derived | Sending alone often took longer than the lease had left. |
| Give each prepare the newest end as it leaves | One shard's part can be slower than a lease. And a version cannot be renewed once the next is published. |
| Let shards judge by the fence alone | The deadline is what stops a write after a TRUNCATE, or from a node that has no lease. |
| Renew an old version while a commit holds it | That changes the grant rule, and the new end would still have to reach the shards. |
| Ask for a longer lease, for this commit only | Chosen. No guard changes, because none depends on the length of a lease. |

## The design

After a refusal for a stale lease, the next attempt asks for four times as long as the last one took. If the node's lease does not have that much left,
`lease.HoldFor` records another in etcd, on the current version only. Version v+2 waits for it like for any other, so no index change can take the attempt's
version away. It is erased when the attempt ends. The node's own lease, under which it reads and begins statements, is as short as before.

- The term grows at most fourfold with each attempt, because the time measured may include a pause. The number of attempts is thus logarithmic in the commit's duration.
- A commit under 1 MB first tries once more under the node's lease. Otherwise every commit that a pause or an election caught would call etcd.
- A commit with slow index expressions derives without a hold, and derives again if its table has changed. A series of changes could starve it.
  After eight such derivations it now keeps its hold.

The model of the index states has the longer lease as one more event, and is safe in 1,231,234 states. With a later deadline that etcd does not record, it finds a write two versions behind.

## Measured

Three nodes and two busy loops shared one core. Before, three of six inserts into the table under a build were cancelled after 60 s, and the others took 5.9 to 12.4 s.
After, all of three took 5.7 to 13.5 s, and each was refused by at most one shard. The same inserts without an index took 1.8 to 3.7 s.

## What it costs, and what remains

- If a node dies or loses etcd while a commit has its own lease, index changes wait for that lease, and not just for one period. Until it ends, the commit may still succeed.
- The first attempt is wasted. Choosing a term from the commit's size would save it, but would bring the cost above to every large commit.
- A term is at most 10 minutes, to bound that cost. A commit whose every attempt is slower than that is still retried until its statement is cancelled, or 4,096 times.

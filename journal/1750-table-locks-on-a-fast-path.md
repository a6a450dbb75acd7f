# Table locks: a fast path in memory, a record in etcd, and the schema lease as the fence

Status: current.
Subject: Transactions, isolation and locks.

## The problem

`LOCK TABLE` refused every mode that blocks a write, and DDL locked nothing. So a migration that copied a table had no way to keep writers out,
and a check of 20 migration shapes beside writers lost acknowledged writes. The lock had to wait for open writers without failing them, make new ones queue,
survive the failure of any node but the holder's, and cost nothing on a table that nobody locks.

The last point decides the design. Every statement takes a table lock in PostgreSQL, and a call for each would double a read by key.

## Options

Only the last was built. The others were ruled out on paper.

1. **Every lock in etcd, as advisory locks are.** One write and one deletion for each transaction, through one Raft group. A lone write there takes 1.6 ms, against 0.5 ms for a whole read by key.
2. **A lock on each shard, in the leaders' lock tables.** A buffered insert visits no shard until its commit, so the locker cannot see it and wait for it. The tables are in memory, and a failover loses them.
3. **A queue in etcd, and a schema version as the fence.** This was the plan. A version that marks the table needs a job, so each lock would cost two versions, empty every plan cache twice,
   and wait behind unrelated changes. A dead holder's mark needs an owner to remove it. And it does not find the open writers: the nodes have to be asked anyway.
4. **Every node keeps an advisory lease all the time,** and every commit carries its end. That doubles the renewals, and gives each statement a second way to lose its node.
5. **PostgreSQL's own fast path, across nodes.** The three modes of statements conflict with none of each other, so they stay in the session's memory. A stronger lock is a record in etcd,
   which every node mirrors, and its owner asks each node who is in its way.

## What makes the fifth safe

An answer is a promise: a node answers only when its mirror has the record, and from then on grants nothing against it. The hard case is a node that does not answer.
It may be paused with a commit half sent. Its commits already carry the end of its schema lease, and the shards enforce that. So once its leases have expired, it can be passed over,
provided that it finds out before it uses the next one.

The first idea was that it notices the lapse by its own clock. That is wrong twice. A frozen machine's clock does not show the lapse. And every outage of etcd would fail all open transactions,
although nobody took a lock. So each renewal also writes a key of the process, its *tenure*. Whoever passes a node over deletes that key, on condition that it has not been renewed.
The next renewal creates it again with another revision, and a lock counts only in the tenure in which it was taken. That is one more small write in a transaction that was sent anyway.

It is coarse: a revocation fails all of that node's open writers, on any table. Marks by table would need keys that outlive their tables, for a case in which the node has been gone for 10 s.
Readers go on, since their snapshots protect them.

A commit whose outcome is unknown may still be on its way. Advisory locks make their session wait until its deadline. Here that would stall any writer for 10 s after a 40003,
so the locks pass to an ownerless entry, and only a strong lock waits.

A model of these rules has 180 states, and leaving out any one of its six guards lets a write land under another's lock in 5 to 9 steps.

## Soft and firm records

At first the order of the records was to decide the grant, as it does for advisory locks. But PostgreSQL lets a request jump the queue: when a waiter waits for the requester, and to break a cycle.
Say that A has `ROW SHARE`, B waits for `EXCLUSIVE`, C was granted `ACCESS SHARE` behind B, and A jumps B with `ACCESS EXCLUSIVE`. A must wait for C, and order alone cannot say so.
So order is only fairness. A record is *soft* while it waits, and is made *firm* to be granted; only firm records matter to safety, and any request may jump a soft one.
The first try is firm at once, so a lock that meets nobody costs one write and one round of questions.

The nodes do not report a release, which would put a check on every commit. The waiter asks again after 1 ms, 2 ms and so on up to 100 ms.

## Deadlocks

A waiter for a table surveys all waits: for tables, rows, advisory locks and jobs. It believes what two surveys in a row show. If its wait is only for a place in a queue, it jumps. Otherwise
a statement gives up rather than `LOCK TABLE` or DDL, since applications retry and migration tools do not. Cycles without a table are left to the two searches that were there.

## What it costs

Three nodes on one busy machine, a Python client, 100 tries each:

| | median | worst |
|---|---|---|
| a read by key, for scale | 0.5 ms | 2.2 ms |
| a transaction's first `LOCK TABLE IN ACCESS SHARE MODE` | 2.1 ms | 4.9 ms |
| `LOCK TABLE` | 4.1 ms | 10 ms |
| the same beside 60 busy writers of that table (50 tries) | 23 ms | 39 ms |

A statement's own lock, with its checks and its release, takes under 0.3 µs on that machine, and no allocation. 600 waiting writers had all committed 0.2 s after the holder did.
1,000 locks in `ACCESS SHARE` mode took 0.57 s, against 0.40 s for as many `SELECT 1`. One `DROP TABLE` of 900 tables took 4.1 s, since it announces them one by one.

## Bugs on the way

- A statement takes its snapshot before it knows its tables. A whole lock can come and go between that and its own lock, and it would then write after the holder what it had read before.
  It starts again if the mirror has changed meanwhile.
- A reader that had outlasted its node's tenure and then asked for a strong lock would have waited for itself, since sessions are told apart by their tenure too.
- The simulation froze a writer's node while a migration replaced its table. The commit found the table gone before it looked at its locks, and gave 42P01, which nobody retries. The loss now comes first.
  With the wait for silent nodes switched off, the simulation sees a write under a lock within 11 seeds. It had missed that in 7 while no writer stayed open for longer than that wait's 1 s.
- A commit can run the action of a foreign key that is newer than its statement, on a table that it never locked. So the commit checks each table that it writes.

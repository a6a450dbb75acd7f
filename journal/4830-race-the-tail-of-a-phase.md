# Race the last nodes of a phase early, and poll them directly

Status: current. It adds to [175](175-race-a-slow-machines-tasks.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

On 250 machines ([4903](4903-the-relays-on-250-machines.md)) half had scanned after 0.38 s and the last after 2.8. The loads took 1.0 and 4.3 s. Three things made the dispatcher late:

- It judged nobody until two seconds after half of the tasks had ended. That is five times such a scan.
- A relay answers when its whole group has, or after 400 ms. So the half was heard of at about 0.8 s, and each later result up to 400 ms late.
- A machine that ended its scan within those 2.8 s never counted as slow, and so kept its loads.

## The options

| | |
|---|---|
| Hand on every task at three times the median task | It repeats large shards. With queues, as on three nodes, the median task says little of when a node should end. And a load of 1.0 s would be raced at 3.0 and end at about 3.7, for 4.3. |
| A shorter grace for all | A straggler is passed over for the rest of the job. One brief stall would then cost three nodes a third of their loading. |
| Shorter polls for all | A relay still waits for its slowest member, whose whole group then looks slow. |
| **A tail: once four nodes in five are out of work, poll the rest directly, and judge a try at twice the median node's time** | Chosen. |

The test of a straggler is unchanged: it must have done less than the usual work, so a large shard is left alone. A try gets at least 0.5 s more than the median node, whose time comes from its own reports.
Fewer than five nodes have no tail, nor have nodes that are all slow. At most a fifth of the nodes are raced early.

## Measured

`TestOnlySlowNodesInATailAreRacedEarly` runs the real dispatcher on imagined nodes with three shards each, on a virtual clock and without relays.

| Seconds (tasks repeated) | Without the tail | With it |
|---|--:|--:|
| 30 nodes that need 1 s, one at a tenth of the speed | 3.71 (3) | 2.71 (3) |
| One at 0.6 of the speed | 1.67 (0) | 1.67 (0) |
| Four shards of twelve times the size | 4.67 (0) | 4.67 (0) |
| All at a tenth of the speed | 10.0 (0) | 10.0 (0) |
| Three nodes that need 0.33 s, one at a sixth of the speed | 2.0 (0) | 2.0 (0) |

With two slow neighbours it took 3.0 to 3.7 s, by the order in which their tasks were handed on: a replica that was one task's only choice had already been given others. Tasks with fewer choices now go first, and it takes 3.0.

On eight real nodes behind relays, with one node's scan held, the phase took 0.57 s in both runs. The old rule needs over 2 s by construction.
For the 250 machines we **estimate** a scan of 1.3 s and a load of at most 2.8, which is 3 s less. A slow machine that leads a shard must still ingest its files.

## The small steps

They took 3.7 and 5.3 s there. We read them for needless waits, and found one: before its scan a build asked every node for scans that it might have already, and waited up to 200 ms for the slowest (0.12 to 0.14 s there).
A run that has just chosen its snapshot now skips that. The others stay:

| | s | Why |
|---|--:|---|
| Three waits for leases | 1.4 to 1.6 | The protocol. A fourth already runs beside `unpin`. |
| `unpin` | 0.3 to 0.7 | 4902 was wrong that nobody needs to wait for it. It stores the receipts, and outwaits earlier leaders that may lack the files. |
| Catch-up | 0.5 to 0.9 | A first pass could run beside the waits for leases. But the last would still have 1.5 s of writes, and we expect as many calls between pairs of nodes. |
| Side logs, pin, fence | 0.6 to 1.5 | Each is a Raft entry on every shard. The pin could run beside the scans, for 0.2 s. |

The largest gain left is to publish delete-only during the load, which hides one wait for leases (0.55 to 0.8 s). It changes what a job's record means to an owner of the last release, and was not tried.

# Step each Raft group under its lock, with no goroutine of its own

Status: current.

## The problem

A write should cost about 100 µs of CPU in all, and writes should resume within 3 s of a
failure. So goroutine hand-offs and frames are what to count.

## Who drives Raft

| Option | Against |
|---|---|
| etcd's `Node`: a goroutine and channels for each group | Two more hand-offs for each message. |
| One loop for all groups | One core, and one slow sync stops every heartbeat. |
| No goroutine: whoever has the event steps Raft under the group's lock | Code under that lock must not block. |

We built the last, on Raft's asynchronous storage writes. Only votes and acknowledgements
wait for the disk. A test freezes two disks of three for 2.5 s, and the leader stays. We also
tell Raft that an entry is stored as soon as it is in the log's memory. So a leader with a
slow disk applies what its two followers have made durable.

One thing under the lock can wait: reading old entries back for a follower that is far behind.

## Fewer frames

Raft sends four messages for each write and follower: the entry, its acknowledgement, the
new commit index, and an acknowledgement of that. No client waits for the last two. They,
and replies to heartbeats, travel with the next frame to that peer, within 100 ms. All
heartbeats to a peer share one frame. The price is that an idle follower applies up to 100 ms late.
Later we stopped sending those two at all ([95](095-hold-proposals-during-a-sync.md)).

## Measured

On a shared and busy machine, one run each.

| | |
|---|---|
| `BenchmarkCommit`, three replicas in one process on four cores, one writer | 510 µs a write; 710 µs of CPU |
| The same with 64 writers | 38,000 writes a second; 96 µs of CPU each |
| Of that CPU: system calls; Pebble's compactions; stepping Raft and queueing its output | 28%; 17%; about 25% |
| Five processes, 20 shards: from a kill or a pause until 40 rows all take writes again, ten times | 1.36-1.85 s |
| From that node's return until it leads again | 0.9-1.4 s |
| A wiped node takes 1.5 million rows and two indexes, 269 MB, under 3,000 requests a second | about 2 s |
| An idle node with 12 replicas and two peers, all layers | 40 Raft frames and 7 syncs a second; 4.5% of a core |

So replication alone uses the whole CPU target. Two improvements are untried: step several
proposals as one (a write makes 138 allocations, most of them inside Raft), and let idle
groups stop ticking. Half of the idle frames, and all the syncs, renew leader leases. (An unused lease now lapses: [136](136-cheap-idle-nodes.md).)

## Timeouts

A tick is 100 ms, and an election starts after 10 to 20 silent ones. Shorter would gain
little, as a new leader must wait out the old one's lease of 1.5 s anyway. A stalled process
misses ticks, and so does not blame its leader for its own stall. A pre-vote is repeated at
every tick, since it disturbs nobody; that also lets the preferred leader win at once at a
first start.

A clean stop at first cost its shards an election: we saw p99 near 900 ms in a run that
stopped a node. A node now transfers its leaderships before it stops.

## What failed

A leader with no majority never stepped down. A restarted follower sent it a recovery request at
every tick, and each time the leader reset that follower's progress, which Raft counts as
hearing from it. It now resets once for each restart.

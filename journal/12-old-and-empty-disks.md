# A node that comes back with less than it had

## The problem

Raft assumes that a replica never forgets. P6 lets it come back with an empty disk or
an old one. Say A and B have a write that C missed. A is cut off, and B returns with an
old disk. B and C elect a leader, and the write is gone. With our safeguard taken out,
six tests show this.

The design's plan had three parts. Stamp the disk, and report the stamp to etcd. A disk
that is behind rejoins as a new learner, under a new Raft id. And since a copy made after
the last stamp passes that check, a restarted replica votes only once it has heard from a
leader or from both peers.

## Two holes in "heard from a leader"

We found both on paper.

1. Hearing is not catching up. B hears from leader A, A dies, and B votes for C.
2. The leader may be stale. A is paused; B and C elect C and commit. B is rolled back.
   A wakes, B hears from it and acknowledges its entries. Now two leaders have committed.

The second needs no vote at all. So B must not even acknowledge until it has heard from C.

## Options

| Option | For | Against |
|---|---|---|
| New Raft id for a disk known to be old, and the rule above for the rest | The design's | Two mechanisms, and the second needs mending anyway. Three membership changes and a whole snapshot for each shard. They need both peers too. |
| Ask both peers after every crash | One mechanism for old, empty, corrupt and new. An old disk fetches only what it lacks. | See the cost below. |
| Keep the log's position in shared memory, which outlives a killed process | No waiting after a mere process crash | Files outside the node's directory. No help after a power cut. |

We built the second; it is close to recovery in Viewstamped Replication. A restarted
replica is silent until both peers have told it their term and the end of their log.
It takes the highest term, with its vote spent. It never supports a candidate behind the
most up-to-date of those logs. The leader forgets what it had acknowledged. From then on it
behaves as if it had lost nothing, and it counts only for entries that it really holds.

That is how we read "catches up before it votes": it may vote before it holds the data,
but only as a replica that held the data would. To demand the data first can deadlock.
After all three crash, two may each be an entry behind the third, and neither could vote for it.

## What the stamps are still for

- **Founding.** A node that never reported a stamp never spoke, so it may found its shards.
  One that has, and is empty, waits for a snapshot.
- **Two bad disks.** A replica that knows that it lost data does not take the word of
  another that knows the same. The shard stops, instead of going on without writes.
- **A lone node** has nobody to ask, and refuses an old disk.
- **A clean stop** reports a last stamp, marked as sealed. That proves the disk current, so
  a planned restart waits for nobody.

## The cost

With both peers up, one round trip. With one peer dead, a replica that *crashes* stays
silent, and its shards are down until that peer returns. Plain Raft would resume, two of
three being up. The design's rule would resume only if the third replica still led, which
it stops doing after one to two seconds alone. So we lose little against that rule.

The operator has two ways on. `node remove` declares the dead peer gone, and nobody waits
for it any more. `--trust-disk` makes a node's replicas go on after three seconds with
whatever reports they have.

Not covered: two disks of one shard rolled back at once, each by less than a stamp (5 s).
Moves of replicas needed more: see [160](160-old-disks-after-a-move.md), and [163](163-who-may-vouch.md) for the rule.

## A wrong guess

etcd/raft has no call to make a leader forget a follower's progress, and a wiped follower
panics at its first heartbeat. We meant to remove and re-add it in one local change. But
a change of two steps enters a joint configuration, which keeps the progress. Two separate
changes would lower the majority in between. So a voter that has nothing stands in meanwhile.

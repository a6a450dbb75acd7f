# A restarted replica asks its peers what it may have forgotten before it votes

Status: current, but [200](200-record-voters-before-changing-them.md) replaces how a replica learns which peers to ask, and [346](346-what-the-simulation-found.md) changes two rules for lowering the minimum log position.

## The problem

Raft assumes that a replica never forgets. Our promise P6 lets it come back with an empty disk or
an old one. Say A and B have a write that C missed. A is cut off, and B returns with an
old disk. B and C elect a leader, and the write is gone. With our safeguard taken out,
six tests show this.

The design's plan had three parts. A node writes a rising counter, the disk epoch, to its
disk, and reports it to etcd. A disk that is behind rejoins as a new learner, under a new
Raft id. And since a copy made after the last epoch passes that check, a restarted replica
votes only once it has heard from a leader or from both peers.

## Two holes in "heard from a leader"

We found both on paper.

1. To hear from a leader is not to have caught up with it. B hears from leader A, A dies,
   and B votes for C.
2. The leader may be stale. A is paused; B and C elect C and commit. B is rolled back.
   A wakes, B hears from it and acknowledges its entries. Now two leaders have committed.

The second needs no vote at all. So B must not even acknowledge until it has heard from C.

## Options

| Option | For | Against |
|---|---|---|
| New Raft id for a disk known to be old, and the rule above for the rest | The design's | Two mechanisms, and the second needs the fixes above anyway. Three membership changes and a whole snapshot for each shard. They need both peers too. |
| Ask both peers after every crash | One mechanism for old, empty, corrupt and new. An old disk fetches only what it lacks. | See the cost below. |
| Keep the log's position in shared memory, which outlives a killed process | No waiting after a mere process crash | Files outside the node's directory. No help after a power cut. |

We built the second; it is close to recovery in Viewstamped Replication. A restarted
replica is silent until both peers have told it their term and the end of their log. It
takes the highest term, and counts itself as having already voted in it. It never supports
a candidate behind the most up-to-date of those logs; that is its minimum log position for
a vote. The leader discards its record of what the replica had acknowledged. From then on
the replica behaves as if it had lost nothing, and it counts only for entries that it
really holds.

That is how we read "catches up before it votes": it may vote before it holds the data,
but only as a replica that held the data would. To demand the data first can deadlock.
After all three crash, two may each be an entry behind the third, and neither could vote for it.

## What the disk epochs are still for

- **Founding.** A node that has never reported an epoch has never taken part in Raft, so
  it may create its shards' first replicas. One that has, and is empty, waits for a
  snapshot.
- **Two bad disks.** A replica that knows that it lost data does not rely on the recovery
  response of another that knows the same. The shard stops, instead of going on with
  writes missing.
- **A lone node** has nobody to ask. It refuses a store or log that is older than its etcd, but cannot notice an old copy of its whole directory ([613](613-ask-beyond-the-members-before-a-cold-start.md)).
- **A clean stop** reports a last epoch, marked as a clean shutdown. That proves the disk
  current, so a planned restart waits for nobody.

## The cost

With both peers up, one round trip. With one peer dead, a replica that *crashes* stays
silent, and its shards are down until that peer returns. Plain Raft would resume, two of
three being up. The design's rule would resume only if the third replica still led, which
it stops doing after one to two seconds alone. So our rule is hardly less available than
the design's.

The operator has two ways to proceed. `node remove` declares the dead peer gone, and nobody waits
for it any more. `--trust-disk` makes a node's replicas go on after three seconds with
whatever recovery responses they have.

Not covered: two disks of one shard rolled back at once, each by less than one disk epoch
(5 s). Moves of replicas needed more: see [160](160-old-disk-bugs-after-a-move.md), and
[200](200-record-voters-before-changing-them.md) for the rule.

## A wrong guess

etcd/raft has no call to make a leader forget a follower's progress, and a wiped follower
panics at its first heartbeat. We meant to remove and re-add it in one local change. But a
change of two steps enters a joint configuration, which keeps the progress. Two separate
changes would lower the majority in between. So the leader puts a placeholder voter, which
has no entries, in the follower's place between the two changes.

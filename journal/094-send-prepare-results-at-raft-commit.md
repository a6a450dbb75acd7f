# Send the prepare result when Raft commits the entry, before it is applied

Status: current.

## The problem

Writes were a fifth of the Tallow traffic. In a profile at 19,000 requests a second, their own code took
about 80 µs of each request's 320, before the scheduler's share. On these machines it costs some 20 µs to
wake a thread, and each shard of an INSERT took these hand-offs:

1. a goroutine at the gateway, and a call of its own;
2. a worker at the leader;
3. the group's apply goroutine, for a Pebble batch that held only the prepare;
4. the worker again, to reply;
5. a message with the outcome, and a goroutine that stored the versions in a second batch.

## What it does now

- **One call and one outcome for each node**, not each shard. A shard's share of an attempt is called a part.
  The gateway starts the calls and then waits, with no goroutines. A part that is redirected goes on alone, as
  before. So do those of an attempt over 32 KB, since a node checks a call's parts in turn.
- **The shard sends its prepare result when Raft commits the prepare.** The leader decided everything before it
  proposed, so applying adds nothing to the answer. The attempt's write intent stays until the entry applies,
  and readers wait for write intents.
- **No goroutine at the leader waits for the result.** The connection's reader checks and proposes. The
  goroutine that sees Raft commit the entry writes the reply; that is either the reader of an acknowledgement
  or the log's writer.
- **Leaders apply in batches**, as followers did: 16 entries, or a tick. An outcome is only noted, and the
  versions are stored when its entry applies. A prepare whose outcome is in the same batch is never stored.
- **A request that waits for a write intent makes it urgent.** Its entry is applied at once, and a commit's
  versions are stored ahead of the log ([28](028-parallel-commits.md)). So only a conflict pays for the hand-offs.
- **Outcomes that apply together are stored under one key.** Each attempt had a record on three replicas, which hardly
  anybody reads. A query for a prepare result now scans 100 ms of these combined records.

## Two pitfalls

A write that is acknowledged before it applies can outrun the store. So prepare results wait for the store again
while more than 512 KB of a group is unapplied, and a shard still has at most 2,048 write intents.

When a commit's versions are stored ahead of the log, its write intent ends before its outcome is applied. A
query in between finds neither the intent nor the outcome. Our first draft then looked only among the stored
outcomes, and would have refused a committed attempt. We saw that on rereading, not in a test. It now reads the
prepare's record first, and an intent is ended early only once that record is stored.
`TestTrapAShardKeepsItsPrepareResultAtEveryStage` asks at each stage.

## Measured

Applying, with the storing of outcomes, fell from 20 µs a request to 8-12 in profiles of one run each. The host's
speed moved by a fifth from run to run, so we do not trust smaller differences between runs.

With pgbench on an empty cluster of three nodes and eight cores, three seconds each, one run. The later
binary has other changes of the same hour too, the transport's among them.

| Transactions a second | Before | After |
|---|---|---|
| INSERT with two indexes, one client | 600 | 764 |
| The same, 64 clients | 17,100 | 20,900 |
| One hot row, 32 clients | 13,000 | 12,100 |
| One hot row, changing an indexed column | 443 | 498 |

We had not reckoned with the longer list of write intents. Each read looked through all of it, which took 2.6%
of the CPU at the peak. The intent filter, a table that counts the intents by key hash, now tells a read by key
that no intent can touch it, and the two together take 0.9%. What remains of the price: a read that follows a
write of its key within some milliseconds waits for the apply that the write was spared.

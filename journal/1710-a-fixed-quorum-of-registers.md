# A fixed quorum of registers in place of witnesses

Status: current.
Subject: Time.

## The problem

A machine that is frozen with all its clocks wakes in the past, and cannot tell. At `32c6bd69` each statement therefore asked a majority of every shard for the time,
because a commit left no trace at any fixed place. That allowed four stale reads (journal 1535), paused every statement for 6 to 9 s when one shard lost its majority, and grew with the cluster:
a read by key made 3.8 calls on 6 nodes and 45.7 on 72, where 24 cores served 10,600 requests a second against `ee25312`'s 38,000.

## The decision

A commit now leaves a trace. One, three or five members each hold a register that never falls. `WaitPast` raises a majority, and `Confirm` reads one. The comment of
[package clock](../internal/cluster/clock/clock.go) has the rules. Clocks decide only how long things take.

| Option | Why not |
|---|---|
| More witnesses (journals 1536 to 1538) | Each closed some of the stale reads, and made the loss of a node stop the cluster for seconds. |
| Confirm at the shard that is read, by a follower | In a prototype a read took one round trip at any size, for 1.4 more messages. But a block does not know its shards when it takes its snapshot, and an expired lease would need a fence on every shard. |
| A timestamp oracle (journal 70) | It cannot run beside the read. |
| Members answer from their clocks, less a lag | It hides a write's second round, but flat out on 12 nodes 64% of the prototype's reads ran again, against 15%. |
| Registers on disk | An fsync in every commit wait, and an old disk would still go back. |
| A restarted member reads a majority and rejoins, with no epoch | A raise that the old process answered can complete after the new one has read, so the majority that holds it is gone. |

The price: with an external etcd, the loss of most members stops all statements on tables until they return or are removed. No timeout may end that, since they may only be frozen.
With the embedded etcd the members are its voters, so that loss stopped the cluster already.

## What the work showed

- **A restarted member counts as sealed at the timestamp limit, which is up to 9 s ahead.** An epoch that starts there makes cluster time step, and leases lapse. Any majority of the bounds is safe, so the
  lowest is taken, and the limit is read before the node answers a new timekeeper. A restart of one member, or of the whole cluster, then needs no step. One of most members beside a survivor still does.
- **A message that is ahead of its receiver used to drop the connection,** and a timekeeper resigned. Each step would have dropped all connections. The message now raises the receiver's interval, and the timekeeper steps to it.
- **A blocking `Confirm` after each grant would have locked the operator out.** A node that restarts without the quorum could never have adopted a version, and so never have run `remove_node`. The grant is adopted either way, and only `Hold` needs it confirmed.
- **The first rule for choosing members could not recover.** Of seven nodes five were dead, and one was removed. It wanted five members of the six that were left, of which two lived. The quorum now shrinks to fit the live nodes, but only after a removal.
- **The timekeeper was to pass its time every 100 ms, so that idle leases expire.** That was left out: whoever acts on an expiry passes the lease's end itself.
- **Two more places judged by an unconfirmed clock.** The publisher of a version takes timestamps for it, and now confirms first. And `SET TRANSACTION SNAPSHOT` on a node that had just woken said that the snapshot was in the future, which the simulation found in its 18th seed with freezes.

## The upgrade

The plan was two schema versions, one to turn the quorum on and one to drop the old call. It turned out that the old call is a round already. The timestamp before each message raises the receiver, and the reply reads it.
So a cluster below version 6 is in *epoch 0*, whose members each node presumes, and the switch is an ordinary change of epoch. A node that is frozen through the switch wakes in epoch 0, finds a sealed majority, and must learn of epoch 1.
Epoch 0 does not notice restarts, and old binaries raise nothing, so the full promise begins with epoch 1. Asking etcd in each statement until the switch would have been exact too, but would have made every statement of an upgrade depend on etcd.

## How it is checked

`TestTheQuorumInEveryOrder` visits 1.2 million states of three members, a spare, two restarts and a change of epoch. `TestTheQuorumNeedsEachRule` finds a stale time without each of nine rules.

The simulation's `freeze` stops any set of machines, and mostly wakes them cut off from the rest. Of 93 seeds with it, none found a stale read. Without `Confirm` it finds a stale read in seed 1, without the majority or a query's second run in seed 2, and without the raise in seed 7.
Four other rules have switches, and directed tests that fail without them, but 8 seeds without all four found nothing: the refusals after a restart and after a seal, the passing of a lease's end, and the round after a grant.
Under traffic the messages' timestamps and other statements' rounds do their work within a round trip, so a random run has next to no window.

# Mark reads by key, and run the commit wait beside replication

Status: current; [6300](6300-a-commit-follows-what-it-waited-for.md) limits the early timestamp.
Subject: Time.

## The problem

A gateway could not know a commit's timestamp until its prepares had returned, so the commit wait's round came after them. Three things moved the timestamp:

- any read of the shard, which on a large cluster is made up to 15 ms ahead;
- the leader's own clock, at the prepare's arrival;
- the gateway's choice of `Latest`, after its round. That is in the future by as much as a round trip to the timekeeper, and the commit wait first has to sit that out.

## The decision

- **A read by key marks only a hash of its key** ([`shard/readmarks.go`](../internal/kv/shard/readmarks.go)), as does the early lock of an `UPDATE`. Scans, other locks and commits still bind the whole shard. A transfer or a split hands on the highest mark.
- **The leader's clock refuses an expired lease as before, but moves no timestamp.**
- **A first attempt takes `Latest` from before its round,** or what the round has found if that is later. So a timestamp still lies between the client's request and its answer, which `restore --at` relies on. By the time of the prepares it is past.
  The quorum's rules allow any clock, so this is no new rule of safety. Later attempts, and commits that may have waited for another session, take the present `Latest`.
- **The commit wait's round begins with the prepares.** If those go to other nodes it begins half a round trip later, and so covers a timestamp that a scan has raised. It is left out where a vote will do its work, and where rounds are slow only because the cores are busy.

## Measured

As in [4701](4701-hold-no-lock-across-a-round.md), on a busy machine. No other traffic ran, so these show the timestamps' part and not the marks'.

| Round trips | Before | With 4701's locks | With this | That by itself on the cores |
|---|--:|--:|--:|--:|
| An update at its leader | 3.6 | 3.6 | 2.7 | 2.3 |
| An update elsewhere | 5.1 | 5.4 | 4.0 | 3.4 |
| An insert with three indexes | 5.4 | 5.8 | 4.5 | 3.8 |

The least is 2, 3 and 3, and a read took 1.1 in the last column. The rest is thought to be syncs on a shared disk, and was not traced.
An earlier prototype of the marks alone, on 18 borrowed VMs with rounds scheduled as for 400 nodes, took the median insert from 27.9 to 19.8 ms.

| Option | Why not |
|---|---|
| `Earliest` as the timestamp | A commit could then precede its request by the wall clock. |
| Raise the registers before the clock has reached the timestamp | They would lead healthy clocks, and most reads beside a round would be repeated. |
| Marks for commits too, so that one does not move the next | Unique values, validated spans and foreign keys all rely on a shard's commits being in order. |

## What it broke

`TestRecoveryFindsACommitThatTheRowsShardHasDecided` raised a prepare's timestamp by reading another key.
Eight seeds of the simulation did not notice `shard.no-read-marks`. The marks are guarded by `TestAReadByKeyHoldsBackOnlyItsKey`, and by the model of 4701.

## A slow network was not recognised

On busy cores the update at its leader still took 2.8 to 3.6 round trips. The stage timers showed 14 commits of 23 waiting for a whole further round, so the early one had not run.
A node's estimate of its shortest round began at 5 ms, since the first round's time was cut to the hedge's delay, and rose by only 0.4% a round. Until then the node took the network's delay for that of busy cores.
With the uncut time, 2 commits of 23 waited. The update took 2.3 and 2.2 round trips, and ten inserts in a block 14.9 and 14.5.

# A replica that fails while applying the log stays in Raft

Status: current; superseded in part by [225](225-a-broken-replica-stays-in-raft-and-retries.md).

## The bug

Seed 9103 found that a replica which could not load its shard left Raft ([110](110-reused-iterator-missed-a-commit.md)). It still reported its log,
a restarted peer would support no shorter one, and the shard elected nobody. That was fixed for loading.

But applying reads the store too: to drain its side writes, or to look for an SST set. A replica that met a bad file there left Raft in the same way.
No seed has shown this. We knew it from the code, and a test in `replica` staged it: the shard stayed without a leader.

## The fix

Both errors now take one path. The replica closes its state machine, and stays in Raft. Proposers that wait for it are told that their fate is unknown.

We asked again whether such a replica may vote.

- A vote and an acknowledgement speak only of the log, which has its own files and checksums. A node whose log is corrupt starts again without it, as
  one that has lost data.
- It can be elected, and must be if only it has the log. It cannot serve: it has no state machine, so no lease. It transfers the leadership to the
  first peer that has caught up.
- It sends no snapshot, so its damage does not spread. It cuts its log no further than it had applied.
- Its idea of the members goes stale, as a slow replica's does. Raft lets no replica stand for election while a change of members is committed but not applied.

## What is left

By that last rule, a replica that breaks just before a change of members cannot be elected. Nor can it help a peer that needs a snapshot.
And one whose snapshot fails to install still leaves Raft, since its store may no longer match its log.
Each of these stops a shard only if another replica has lost data as well. None gives a wrong answer.

## Why tests missed it

They damaged a node whose peers had all of its log. Seed 9103's plan is now kept with the others.

[225](225-a-broken-replica-stays-in-raft-and-retries.md) has since closed what was left.

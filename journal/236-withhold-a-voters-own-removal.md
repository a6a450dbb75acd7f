# A leader does not send one of three voters its own removal until it has applied it

Status: current.

## The problem

[200](200-record-voters-before-changing-them.md) left a stall that needed an operator. A shard shrinks from nodes 1, 2, 3 to 1, 2. Node 3 learns that its removal is committed,
while the leader has not applied it and still counts node 3. The leader sends it one more entry, and all nodes crash before anybody else has that entry on disk.
Node 3 must report the entry, since it may be committed. So nodes 1 and 2 support no candidate without it, and node 3 knows that it may not stand.

`TestAShardThatShrinksToTwoVotersSurvivesACrashOfAll` stages this. On the old code it waited out its minute ([output](../bench/results/changed-tests.txt)).

## Options

Only the last was built.

| Option | Against |
|---|---|
| Let a former voter stand, or hand its log over | Raft has no such step, and we would have to prove it safe. |
| Have the departing voter refuse its removal | It cannot tell a pending removal from an old one that it must replay after it has been added again. |
| **Have the leader withhold the removal from the departing voter** | Chosen. The leader knows what it has applied. |

## The rule

A leader sends one of three voters no append that holds its removal, until it has applied that removal, and no snapshot that has come to reflect it.
The two that stay commit the removal, as they must every later entry. So the departing voter believes that it votes for as long as anybody counts it, and its log is behind both of theirs.
It learns of its removal by asking, as it always did. A node that is no voter now always reports only what is committed.

The model now checks a shrinking group for stalls too, and finds a lost write if the guard is taken out. The model has no snapshots, and no test reaches the guard on them.

## What it costs

One of two voters has to acknowledge its own removal, so the rule cannot cover it. That voter no longer reports entries after its removal either.
The shard then has one voter, whose disk is its only copy. A write in that moment is as safe as any later one, where before it had a second copy that could only stop the shard.

## The rest of the review

An independent check read the voter record, journals 224 to 226 and journal 204 against the code, alone and together. It found no other way to lose a write or to publish a wrong index.
It found that a broken replica cannot append the entry of an index's files, even if it has them, because only a state machine can say so.
That and the case at the end of [225](225-a-broken-replica-stays-in-raft-and-retries.md) are in KNOWN-BUGS.md. Neither has been reproduced.

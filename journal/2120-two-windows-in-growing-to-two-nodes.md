# Two windows in growing from one node to two

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

## A move was settled before the new voter had stored it

A test that empties the founder's disk failed now and then. The voters *before* a change commit it, so a sole voter commits a promotion alone. The move was reported as settled at once,
and if the first disk was lost just then, the second replica stayed a learner, which nobody can elect.

| Option | |
|---|---|
| Have the test write once more | Tried, and undone: it hides the window. |
| Wait for the newcomer's acknowledgement of the change | A new leader does not know the change's index, and a newcomer that dies would keep a move of three voters open. |
| **Most of the present voters have stored all that the leader has applied** | Chosen. It needs no state, and is false only just after a change. |

A learner in a small group takes its promotion only together with the commit index, so to have stored the entry is to know that it votes.
With the second node's syncs held, the old code settles and then stays down, as the failure did.

## A learner that stalled never joined

Reading the membership tests for assumptions about time found nothing. Pausing a random node for 1 to 3 s, again and again, under the whole package failed one test of 55.
etcd's leader removes a learner that misses one probe of 500 ms. A member asked the others whether it had been removed only until it had caught up, and afterwards relied on etcd's refusal of its streams.
But a founder that is the only voter drops the Raft traffic of strangers, to guard against forks. So the learner ran on, and a node that runs a member is never added.

Pauses that began 150 ms or more after the learner's start showed it in three runs of three, and earlier ones in none of seven. A learner now asks until it votes.
The leader also asked an unready node again only after 30 s, and now does after 4.

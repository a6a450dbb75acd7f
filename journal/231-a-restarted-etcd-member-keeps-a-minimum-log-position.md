# A restarted etcd member votes for no log below the best that it has heard of

Status: current; [215](215-one-rule-for-a-restarted-etcd-member.md) changes how the minimum is computed.

## The problem

A member of the embedded etcd may return with an old disk. [04](004-restart-etcd-members-empty.md) made that safe by choosing who starts: a bare majority that includes the best log,
so that an election needs that member's vote. [127](127-replace-etcd-members.md) let the members change, and noted one case as not covered: an old disk when all have stopped in the middle of a change.

We met that sentence while gathering the known bugs, and found the gap to be wider than it says. The argument of 04 needs all members to agree on what a majority is.
Suppose that etcd grows from three voters to four, and that one member misses the promotion. The other three commit a `CREATE TABLE`, and one of them then returns with an old disk.
It and the lagging member both believe in three voters, so the two elect a leader that lacks the table.

`TestTrapAnOldDiskElectsNoMemberThatMissedAChangeOfMembers` does that with real processes, and elected such a leader in three runs of three. When the other members returned, nodes panicked inside Raft.

## Options

These were weighed by argument. Only the last was built.

| Option | Against |
|---|---|
| Wait to hear from every member while they disagree about the membership | If the best log goes by the older membership, it needs the old disk's vote, and the lagging member can win that vote instead. |
| Raise the commit index in each starting member's log, so that all go by one membership | It edits etcd's files, and does not reach a member that is running. |
| Cut the member off from all but the best log, with etcd's `CutPeer` | That misses peers that are added while the member replays its log. |
| Filter the votes, as the shards' replicas do ([12](012-ask-peers-after-a-restart.md)) | 04 says that etcd offers no place for it. |

## The decision

04 was wrong about that. etcd sends a message as a POST request whenever the recipient has no stream open, and both the requests and the streams pass through our HTTP handlers.

So a member that restarts keeps a *minimum log position*: the end of the best log among a majority of the voters, not counting itself. It drops requests for votes from logs below the minimum, and does not stand itself.
Its peers ask for its status before they open the stream that carries votes, and refuse while it has a minimum. The minimum ends when its own log reaches it, or when it has caught up with a leader.
While there is no leader it asks again and may lower the minimum, since the best log can end in entries that were never committed.

Two rules changed with it:

- With four or six voters, a member must hear from one more peer than before. An entry may have been committed by the next membership, which has one voter fewer and a smaller majority. Nothing changes for three or five.
- When a majority runs and elects nobody for 5 s, the remaining members start. That used to need a disagreement about the membership as well. It is now safe, and it is needed if a minimum came from a member that has not started.

The cost is one request for each stream that is opened, and slower messages to a member until it has caught up.

## What failed

The first version refused to compute a minimum if every member reported an older index of the membership than the one that it had started with. But a member that has just restarted reports
such an index, we infer because its log's commit index lags its database. Nobody then voted, and three existing membership tests timed out. The minimum now goes by the membership that the member started with, unless it hears of a newer one.

## Measured

With the first version the test passed five runs of five. With the final one, all of `test/membership` passed with and without the race detector, and so did three short torture runs with old disks ([etcd-floor.txt](../bench/results/etcd-floor.txt)).
In the new test the two stale members hear from too few others to know a minimum, and so vote for nobody.
A minimum that is known is used in every restart of all nodes, but no test shows on real processes that it refuses a candidate.

## Still open

With two voters, a member hears only from the other voter, and not from a learner that may just have been promoted. [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md) has the case.

# A restarted etcd member begins a new term, and no change of members leaves an entry on one voter's disk

Status: current.

## The problem

[215](215-one-rule-for-a-restarted-etcd-member.md) left three ways to lose committed control data with at most one bad disk, and one wait for an operator although every node was back.
P6 allows none of them. This entry closes all four, and three more that we found on the way. The options were weighed by argument, except where the models are named.

## Three voters never become two

A dead voter used to be removed before its successor was promoted. Until the leader had applied the removal, it and the removed voter were a quorum, and no restarted member waits for a removed one.
Now the successor is always promoted first (3, 4, 3). With four or more voters, every such quorum has another member that stays.

The other option was for the leader to drop the member's traffic before it proposes the removal. A later leader can inherit that proposal without knowing to do so.
The cost of our choice is that the newcomer is needed for a majority between the two changes, which follow each other by about 100 ms.

## A member that restarts without a leader begins a new term

It drops every Raft message at first. It asks a recovery quorum for their terms, adds 1,000 to the highest, and stores that term. Then it asks again, and each member, running or stopped, stores the term before it reports its log.
This is the first phase of Paxos. A member that rejoins through a leader needs none of it, since the leader commits an entry without it and hands over.

`term_model_test.go` has five voters, delayed messages, and one member that loses its disk. It has 619,952 states, and gives a counter-example for each simpler rule:

| Rule | What goes wrong |
|---|---|
| Filter only votes, as before | The member follows a deposed leader. |
| Take the highest term that it hears of | It votes twice in a term that only a paused candidate knows of. |
| Take a later term, but let the others keep theirs | A paused leader adds a late acknowledgment to one that the member has forgotten, and commits an entry that no reported log had. |

The margin covers a candidate that is ahead of all who answer. To use it up, the candidate would have to win 1,000 pre-votes in a row, while every request for a vote that followed was lost on its way to them.
Our first version also numbered the term from the wall clock, in case an earlier restart had raised the term unheard. But the wall clock may jump. Having stopped members store the term does the same without it.
That last step is by argument: the model has one restart and a fixed membership.

## A learner stores only committed entries

The leader counts a learner's earlier acknowledgments once it has applied the promotion. So a learner could have the last copy of a committed entry, on a disk that did not let it be elected. 215 ranked its log, and could then elect nobody.
Now a learner cuts each append off at the leader's commit index. If it has an entry that needed its acknowledgment, its disk shows it as a voter. The ranking of a learner's log is deleted.

We also considered working out from all the answers what can have been committed. With two voters that is impossible: each must allow that it was the leader and has forgotten.

## A sole voter's promotion is committed once it is stored

A founder could commit entries alone just after its first promotion, crash before it had stored the commit index, and then discard its disk as an old copy. But a sole voter commits an entry by storing it.
So its log now counts as showing the promotion committed, and it writes that commit index into the log before it starts. It is then an ordinary one of two voters. It discards only a disk that lacks the promotion, which really is an old copy.
Holding back writes during the promotion would not have been enough, because etcd proposes entries of its own, such as the expiry of a lease.

## Found on the way

- A learner that crashed while it installed a snapshot counted as silent, and a learner is never restarted. The voters would have waited for an operator. Its answer now counts.
- A former member empties its disk when it is added again, and so loses the proof that it was removed. Two of them, cut off at that moment, would have joined one old disk in a second cluster.
  An empty member whose node last knew of voters without it now starts only if most of those voters answer, or through a leader.
- A founder whose etcd files showed it alone, while its node knew of more members, started on those files if nobody had a newer membership, and could elect itself. It now waits. This one has no test of its own.

## What an independent check found

A learner restarts as a voter if another disk shows its promotion as committed. It then stored uncommitted entries again, though its own disk might still show it as a learner.
The next leader need not know of the commit. After a second crash of all members, the learner could so have the best log without being electable, and nobody would be elected.
Now a member cuts appends off at the commit index until its own disk shows it as a voter, also after a restart and on an empty disk. `filter_test.go` shows the stored entry without the fix; the endless wait is by argument.

The check also noted a cost of (3, 4, 3). A live voter that restarts between the two changes needs the dead one for its recovery quorum. Before, a restart of the newcomer in that moment was harmless. It is in [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md).

## Evidence

[etcd-terms.txt](../bench/results/etcd-terms.txt) has the models' output, and the failures of the new tests with their fixes taken out. The tests on real processes check that each rule is obeyed.
The models show the first three losses, which need messages to be delayed one by one. The founder's test writes the log that such a crash would leave, and starts real members on it.

## A wrong guess, found by CI

The filter took etcd's applied index to say how far a member with an empty disk had replayed the log. But etcd does not move that index for a snapshot, only for the next entry.
A member that got a snapshot of all that was committed therefore went on dropping uncommitted entries, and a leader that needed it could commit nothing more. The third member waited for that leader, so the whole cluster stayed down.

`TestANodeRepairsWhatIsCorruptWhenItStarts` met it once in CI, and then in 5 of 12 copies that ran side by side. The members' logs and indexes showed the cause. Fifty-five torture runs had not met it.
A snapshot that shows the member as a voter now counts as replayed, and `TestTrapAVoterThatHasOnlyASnapshotHelpsToCommit` fails without that.
An independent reading of that fix found two more uses of the same index ([235](235-review-of-the-changed-tests.md)). With one, a member seemed to be installing its snapshot for good, and two others that restarted could elect nobody. Both are corrected.

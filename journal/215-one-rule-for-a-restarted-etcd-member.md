# A restarted etcd member takes the membership from the logs, and ranks every log that may be a voter's

Status: current; [237](237-a-restarted-etcd-member-begins-a-new-term.md) closes the cases that it left open, and no longer ranks a learner's log.

## The problem

[214](214-a-learner-may-have-been-promoted.md) and [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) were written at the same time. The first decides when a member may start. The second gives it a minimum log position, below which it votes for no candidate.
Each had its own count of who must answer. An independent review of both found three ways in which one old disk could lose a committed change to the control data:

1. With two voters and a learner that had just been promoted, 214 waited for the learner, but the minimum log position did not. So 214 closed the case in KNOWN-BUGS.md only if the learner had applied its promotion.
2. If it had not, its log was never ranked, as 214 says.
3. Both took the membership from etcd's database, and assumed that to be at most one change behind. Nothing ensures it: the database is written in batches, long after the log. A member could be unaware even that there was a learner.

## The rule

A member takes the newest membership that any answer's log shows as committed. It hears from enough of the others to meet every quorum of that membership and of any that is one change away.
Its minimum log position is the best log of those that may have been in such a quorum. `member/quorum.go` has the rule, and both the start and the minimum log position use it.

One change is enough because a leader proposes a change only after it has applied the last, and sends its commit index with each entry. So a log that has two changes shows the first as committed.
The numbers of answers are as before: both others of three, and three others of four or five.

| Option | Against |
|---|---|
| Hear from every member that anyone names, going by the databases | The databases may name nobody new while the logs do. The model has a counter-example. |
| Always rank the learner's log | A leader sends entries before it has stored them, so after a plain crash the learner can have the best log. It cannot be elected, so nobody would be. The model shows this in 7 events. |
| Read the changes of membership from each log, and rank the learner if a voter has logged its promotion | Chosen. 214 rejected it as a replay of etcd's logic, but that takes about 40 lines. |

## The model

`quorum_model_test.go` has one leader that logs, commits and applies changes at different times, while each disk receives entries and commit indexes at times of its own. In every state all nodes crash, each in turn
returns with every older disk or an empty one, and each set of the others answers. The shipped functions must then give a minimum log position that reaches the last committed entry.
It starts from two, three, four and five voters, and has 138,959 states in all ([etcd-quorum.txt](../bench/results/etcd-quorum.txt)). Each of four weakenings of the rule gives a counter-example.
It has one term, so it says nothing of competing leaders, and it does not model who starts.

`TestTrapAKnownMinimumLogPositionRefusesACandidateBelowIt` shows on real processes that a known minimum log position stops an election. None of the three losses above was reproduced on real processes.

## What remains

[KNOWN-BUGS.md](../docs/KNOWN-BUGS.md) lists these.

- When three voters become two, the leader and the removed voter are a quorum until the leader has applied the change. Waiting for that voter would close the case, but it is removed because it is dead,
  and a cluster must restart without it. The model therefore assumes that it stays silent once its removal is logged, and a test keeps the counter-example for when it does not.
- If a promotion is logged, no disk shows it as committed, and the learner has the best log, the minimum log position is that of a member that cannot be elected. The voters wait for the operator. They used to go on, and risk the loss.
- The minimum log position filters votes only. A member that has forgotten a term still accepts entries from the leader of an earlier one. With three members that leader must answer before the member starts, but with five it may be the silent one.
- A founder whose disk shows it alone discards that disk when it hears of a second voter ([213](213-a-founder-that-was-once-alone.md)). That assumes that the newcomer has all that the founder committed alone, which need not hold for entries just after the promotion.

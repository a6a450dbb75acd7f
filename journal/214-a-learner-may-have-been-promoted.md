# A cold start of etcd counts a learner as a possible voter

Status: superseded by [215](215-one-rule-for-a-restarted-etcd-member.md), which joins it with [231](231-a-restarted-etcd-member-keeps-a-minimum-log-position.md) in one rule.

## The problem

We checked the claim that a write is lost only if a majority of the members lose data ([213](213-a-founder-that-was-once-alone.md)), and found by reading a case in which one is enough.
A stopped member goes by the membership that it has applied, which can be behind its log. Voters B and C promote the learner D. B acknowledges that and crashes before it applies it.
C and D commit more. C then returns with an old disk while D is unreachable. B and C both see two voters, hear from each other, and start without what C and D committed.

## Options

Weighed by argument.

1. Read the membership from the end of each log. That is exact, but it means replaying etcd's changes of membership in our own code, for entries that may never commit.
2. Require enough answers for both memberships, with and without the learner. Chosen. It costs a wait for a silent learner when there is no leader.

`TestTrapEtcdsVotersWaitForALearnerThatMayHaveBeenPromoted` shows the wait. We did not reproduce the loss itself.

## Still open

If D answers, but has not applied its own promotion either, its log is not ranked with the voters' logs. A loss would need all three to crash within
about 100 ms of the promotion, and one of them to return with an old disk. This too is from reading.

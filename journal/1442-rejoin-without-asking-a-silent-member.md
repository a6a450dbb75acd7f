# A member of etcd rejoins without asking a silent one

Status: current.

**How it showed.** With one member paused, another that restarted needed 6 s or more to vote again, and about 50 s if the paused one was being replaced ([1073](1073-remove-a-dead-voter-at-once.md)).

**The cause.** etcd that starts without a log asks the members in turn for its IDs and their versions, with fixed timeouts. It fails if the membership has changed by then.

**The fix.** Our own discovery has found those IDs already. If it has also found a member silent, the rejoining one is given an empty log that holds them, and etcd asks nobody.
It then knows no member until it has the leader's log, which had two consequences:

- etcd learns of its removal only from a peer that it knows. So a member that has yet to catch up asks for itself, every 2 s, and stops if it has been removed.
- etcd panics at a request for its status while it does not list itself. That request is now refused, as by a member without a leader.

**The tests.** `TestAPausedMemberDoesNotDelayOneThatRejoins` and `TestAMemberThatIsRemovedWhileItRejoinsCanBeAddedAgain`.

**The cost.** Such a start skips etcd's comparison of its own versions. The cluster's format version is checked as before.

**What is unchanged.** A new learner, and an empty member of a cluster that has no leader, still start in etcd's own way.

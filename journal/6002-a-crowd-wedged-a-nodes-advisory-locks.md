# A crowd wedged a node's advisory locks

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check had 1,900 sessions of one node ask for free locks, 30 ms from etcd's leader. Most were never answered, whatever their timeouts, and the node released no lock until it restarted.
A write read the lease's revision before it queued for a turn. Once the queue took longer than a renewal's interval, every write arrived outdated and queued again.

The rule is in [6001](6001-bound-the-calls-of-an-advisory-lock.md). The test is `TestARenewalOutdatesOnlyTheCallsUnderWay`.

# The order of an advisory queue gave a deadlock

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check closed a cycle with a shared request that only a waiter stood in the way of. It got 40P01, where PostgreSQL lets it pass. A place in the queue counted like a hold.

The rule is in [6005](6005-one-rule-of-who-blocks-whom.md). The test is `TestASharedRequestPassesAWaiterToBreakACycle`.

# The timekeeper asks every node that may be ahead of it

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md).

## How it showed

With too few witnesses, a node took the timekeeper's word for the time. But the timekeeper may have been frozen itself, and have kept its role ([journal 1490](1490-more-witnesses-and-the-timekeeper.md))
or won it on waking ([journal 1491](1491-a-woken-node-becomes-the-timekeeper.md)). The other nodes go on meanwhile, for as long as their samples last.

## The fix

A timekeeper knows how far any node can have got without it. A sample reaches 6 s past the reading that it came from, and no sample of an earlier term reaches past the timestamp limit.
So it notes that bound for each node that probes it, and vouches for a time only once every node whose bound is higher has answered (`clock/vouch.go`). It replies with the highest answer.
The wait for a silent node ends when the timekeeper's own time passes the bound, so a freeze cannot shorten it.

A node that replaces or forgets its sample now keeps the time that had passed under it, as a floor for its `Latest` and for its answers as a witness. Otherwise it could take a woken timekeeper's time, and answer with that.

Journal 1491 proposed a cold start for a timekeeper that no majority confirms. That would not help one that keeps its role, so it was not built.

The tests are `TestAFrozenTimekeeperThatKeptItsRoleDoesNotConfirmItsTime`, `TestAWokenNodeThatBecomesTheTimekeeperDoesNotConfirmItsTime`,
`TestTheTimekeeperVouchesOnceASilentNodeHasNoTime` and `TestTheTimekeeperVouchesForATimeThatPassedUnderAnExpiredSample`.

## The cost

Only a node with too few witnesses pays.

- Its statements wait for up to 6 s after any node falls silent, and for up to 9 s after a timekeeper is lost. That is computed, and a statement gives up after 10 s. They waited for about 2 s, and only for a timekeeper.
- After that, each statement waits while the timekeeper asks every live node. Concurrent statements share that round. A node that goes on probing, but does not answer, [stopped them all](1534-a-node-that-probes-but-cannot-be-asked.md).
- There is a new method, `clock.vouch`. A timekeeper of the last release lacks it, and is probed as before, so the bug stays until that node is upgraded.

## What it does not cover

The floor is kept in memory. A node that restarts while the timekeeper and etcd are frozen forgets it, and then answers with the woken timekeeper's time. [Journal 1535](1535-breaking-the-witnesses.md) has a test for it.

# Switch off each safeguard in turn, to show that the checker can fail

Status: current; [83](083-scenarios-wait-for-their-race.md) rewrites the scenarios.

A checker that passes proves little until it has been seen to fail. So each safeguard is
switched off in turn. The first try caught five of the twelve cases, given two runs each. What
the others needed was the most useful thing learned about the checker.

| Not caught | Why | What changed |
|---|---|---|
| the delete-only state | The build's own comparison of hashes failed first, with XX002. The checker did report it, but as an unknown SQLSTATE. | XX002 counts against P1. |
| the two-version wait | Without it the tables could not be loaded. | It is switched off after loading. |
| the deadline alone | The fence refused the same writes. | The test pauses the jobs, so that no fence is raised. A new rule requires that no write commits after its node's lease. |
| the fence alone | The deadline refuses the same writes. | Both are removed. We found no way to show the fence alone from outside. |
| the leader's lease | A leader that is cut off gave no stale read by key. The clients connected to it were soon all waiting on writes, so it got hardly any reads. | Readers with spare connections keep asking a silent node. That was not enough: the leader must also be paused, and wake to those reads. |
| the commit wait | On loopback a node's uncertainty interval was 1.3 ms wide. Delaying its messages did not open a window either. | The switch `clock.wide` widens the interval. Writes are also read back through another connection at once. |
| the lock on a unique value | At first we blamed the traffic, and made three writers insert one value within 100 µs, on slow disks. Exactly one still won each time. A second lock, in the statement, covered the one that was switched off. | The switch removes both. |

The new readers and the races for a value stayed in the ordinary traffic, so every seed has them.

Afterwards all eleven cases were caught in their first run, on two cores that were shared
with other work. The whole of `test/torture` took 179 s there.

That was luck in part. Under the race detector several scenarios missed, and they were
rewritten: see [83](083-scenarios-wait-for-their-race.md). The leader is no longer paused, and the clock is wider.

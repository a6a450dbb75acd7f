# Every node but one as a witness: an attempt that failed

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md). No code was kept.

**What was built.** A round also asked the nodes that host nothing, and allowed for one silent node among all that are registered and not removed. So a move among those nodes could not mislead it.
A node read the registry whenever its shard map changed.

**What it closed.** The two tests with four nodes ([journal 1535](1535-breaking-the-witnesses.md)) showed no stale read, in one run each.

**How it failed.** A small change to either test brought its stale read back, at the first try.

- Of three nodes, the gateway's map went stale. A fourth then joined, and took the gateway's replica. The gateway had missed the join too, and read the old value. So two frozen nodes of four were still enough.
- Of three nodes with an etcd of their operator's, two were frozen. The third created a table, and a later read missed it.

And any two silent nodes would have paused all statements, even ones that were drained or replaced long ago.

**Not built.** A node could renew its lease only with the newest shard map, and a move could wait for older leases to end, as a change of the schema does. That may close the case of the old map.
Nor was a witness made to answer with the newest timestamp in its log, which may close the case of the commit wait.

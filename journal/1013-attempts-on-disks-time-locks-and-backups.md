# Attempts on the fixes for disks, time, locks and backups

Status: current.

An independent check tried to break the fixes of journals 860 to 881 and 940 to 969. It left [1010](1010-a-frozen-node-went-by-old-users.md), [1011](1011-a-build-waited-for-a-client-behind-a-split.md) and [1012](1012-two-old-disks-of-three.md).

What held on running processes. Each cluster had a client on its nodes that wrote, and read the last row that any had written. No row was lost, and no read was stale.

- **An upgrade from `ee25312`,** on four nodes, with kills, a build, and one node that went back to the old binary with a file of receipts. No request failed on another node.
  In another mixed cluster, shards were split, a dead node was removed and a disk was emptied, and no index became suspect.
- **`--join`.** A node that had it taken away exited, and named the address to add. It started with another node's.
- **Confirming the time,** with each node of four paused in turn, a drained gateway, a removed one that ran on, growth from one node to two and to five, and shrinking to three.
  One node that was killed or paused delayed requests by at most 0.4 s. On two nodes with one paused, `statement_timeout` ended the wait. With two of five paused, a statement without tables took under 2 ms.
- **SERIALIZABLE.** Fifteen kinds of statement learned something of a parent, a child or a unique value, and were rolled back to a savepoint. Each was set against a transaction that changes that fact, in both orders. No pair committed a cycle.
- **Backups.** Enums with 52 awkward names and 28 defaults with casts came back the same. So did a backup by the old binary that the new one restored, and one that went from a mixed cluster into an old node.

By reading only:

- No commit in the history before `40357e7` declares a method with the id 12.
- A commit is refused for the lock of its own row only if it has lost that lock. One that took the row early waits for its dependencies first ([941](941-a-lost-lock-is-not-waited-for.md)).
- No HTTP handler takes its connection over, which would leave that counted for ever ([964](964-held-http-connections-keep-nobody-out.md)).
- Journals 860, 862, 864, 866, 881, 960, 961 and 965 to 969.

No cluster had a slow network, more than five nodes, or a hung disk.

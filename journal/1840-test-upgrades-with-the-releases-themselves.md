# Test upgrades with the releases themselves, and do not serve below version 5

Status: superseded in part: since [4000](4000-serve-only-from-format-6.md), a running cluster upgrades only from the last release.
Subject: Upgrades.

**The problem.** Our "old" nodes were the present binary under a switch that lowered its version. Such a node shares every misunderstanding with the new one, and has its RPC methods, its
bug fixes and its functions. The stored directories had one table each, and no released binary had written them. Meanwhile 46 checks of the version kept clusters of format 2 alive, which no release has ever founded.

**Old binaries.** Three options:

- *Commit them.* 82 MB each. No.
- *Keep the switches.* They are quick, but test nothing that a release did. Only the simulation keeps one, since it runs all nodes in one process.
- *Build them from git's history.* 49 s on four busy cores, once for each machine. Chosen. Without history the test is skipped with a message that says so, and CI fails on a skip.

The stored data needs no history. Each release's binary ran one script ([`contents.sql`](../test/format/testdata/releases/contents.sql)), and was killed in the middle of a backfill. Its directory, its backup and its own
listing of all 306 rows make an archive of about 190 KB. We compare with that listing, not with values that we worked out, so a change in how a stored value reads shows too.
A wrong guess: that a restore gives the same rows. It refreshes a materialized view, as `pg_dump` does, so the script now ends with a refresh.

The archives have one node, since a directory of several holds their addresses. Clusters of several are started from the built binaries.

**Mixed clusters.** A running cluster of the last release must upgrade node by node. For formats 3 and 4 we chose between three rules:

- *Go on mixing.* Every new feature would need a path for each of three versions, and a test against each release.
- *Rise once no old node is live.* A dead node would then not be in the way. But "live" is a hint, and a paused old node that wakes would meet a cluster whose code no longer allows for it.
- *Rise once every node has registered with the new binary,* which is the rule that exists, and wait for that before opening the store. Chosen: it is a loop of ten lines.

Until the last node has registered, a new binary has touched only etcd, so the old one can return, and the other nodes go on serving. The price is that a node which is gone for good must be removed
with the old binary first. The waiting node says so, to clients and in its log.

**What went:** the jobs that created, dropped and truncated one table, side writes and their conversion, the last-agent commit, every check for versions 3 to 5, and the search for misplaced rows ([1841](1841-rebuild-first-and-then-change-the-function.md)).
A directory that still has format 2 is refused; any release raises it.

**What stays:** every decoder of a record stamped 2, since each release stamps the lowest version that fits. A table's unused flag keeps its place in the encoding. `txn/compare.go` keeps its
fallback, which serves `4942465`: that has version 5, but five methods fewer.

Two known bugs went with their subject, since both needed a mixed cluster below 5: [1320](1320-a-starting-node-has-no-lease.md) and [1561](1561-a-loss-that-an-earlier-release-accepted.md). That was wrong for the second: see [3150](3150-a-check-of-the-fault-tests-since-the-release.md).

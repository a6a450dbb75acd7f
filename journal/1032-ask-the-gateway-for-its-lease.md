# A leader asks a slow commit's gateway for its node's lease

Status: current. [Journal 1320](1320-a-starting-node-has-no-lease.md) closes the last case below from format version 4 on.

**How it showed.** A commit with a lease of its own was held just before its prepares, and its node was cut off from etcd until it answered 57P03. The rows were then committed, which breaks P3 ([journal 881](881-a-slow-commit-needs-the-nodes-lease.md)).

**Cause.** The shards enforced only the lease that the write carried, and that was the longer one.

**Fix.** A leader knows such an attempt by its lease, which ends more than a period after the attempt began. When it has received and checked the attempt, it asks the gateway when the node's lease ends.
It refuses the attempt if its timestamp is later, or if there is no answer. The slow parts are over by then, so a healthy node's answer leaves enough time.
If the commit's own lease has less than a period left, no leader asks, and the gateway sends the earlier of the two ends.

**Test.** `TestASlowCommitThatIsUnderWayEndsWithTheNodesLease`, which was the known bug's.

**Cost.** One round trip for each shard of such a commit, and none for any other. If the leader wrongly suspects the gateway just then, the commit is sent again.

**Format.** The method `shard.node-lease` is new, and needs no new version. A gateway of the last release says that it has no handler, and its commit is judged as before. So is any commit at a leader of that release.
A node gives the same answer for a moment while it starts, so the commit of its dead predecessor could pass then.

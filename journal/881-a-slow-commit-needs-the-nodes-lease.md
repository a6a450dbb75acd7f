# A slow commit is sent only while its node has a lease

Status: current. [Journal 1032](1032-ask-the-gateway-for-its-lease.md) fixes the rest.

**How it showed.** By reading: a commit with a lease of its own ([journal 205](205-a-slow-commit-takes-its-own-lease.md)) could finish after its node's lease had expired. That breaks the letter of P3.
The commit's lease is recorded in etcd, so no third version comes into use, and no index misses the write.

**Fix.** Such a commit now checks the node's lease after it has derived its writes, just before it sends them. The test is `TestASlowCommitIsNotSentWithoutTheNodesLease`. It costs nothing otherwise.

**Still open.** The node's lease can end while the prepares are under way (`TestKnownBugASlowCommitThatIsUnderWayOutlivesTheNodesLease`). These were rejected by reasoning, and not built:

- To send the end of the node's lease is what journal 205 replaced. The commit would never succeed.
- To send one shard's part last, with the node's newest lease, needs that part to fit into one period. A large commit has no small part.
- To lengthen the node's own lease would keep the words of P3, but a node that is cut off would serve for minutes.
- A leader could ask the gateway for its lease just before it proposes. That would work. It needs a new message and so a new format version, and gives a starved cluster one more way to refuse its largest commits.

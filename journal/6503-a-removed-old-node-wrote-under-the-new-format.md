# A removed node of the old release wrote under the new format

Status: current.
Subject: Backups, restores and undo (bug).

An independent check ended an upgrade by removing the last old node while it lived. The version rose, and the node began to stop, but for three seconds it took each new schema. It committed a row without a generated column that it did not know.

Our first idea was to let the version wait for that node's lease. It fails twice: a node that lives renews its lease for ever, and a paused one takes a new lease when it wakes. The old binary cannot be changed either. Our second was one key in the catalog, written when the version rises, which the old binary cannot decode. But its watch logs the error, and applies the next version.

So every version of the catalog now writes the cluster version to a key, and a binary that does not support it cannot load that version. etcd chooses the value in a nested transaction, because the publisher may know of the rise later than the gateway that asked for the change. The old node keeps its lease on the last old schema, for which the next version waits as for any lease. See [6500](6500-go-on-only-when-the-earlier-try-cannot-act.md).

That was not enough, as our test showed in 3 runs of 20. The last node to be restarted is often the owner, and then it published the new schema itself. So the version rises only after a removed node has lost that role. It could win the role again only if the new owner failed within the seconds in which the old node stops, and before any new version. We have not closed that.

The cost is one small write for each version. A migration just after such a removal waits until the node has stopped.

Test: `TestARemovedOldNodeGetsNoSchemaOfTheNewFormat`.

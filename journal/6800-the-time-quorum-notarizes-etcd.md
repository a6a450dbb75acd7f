# The time quorum notarizes the operator's etcd

Status: current.
Subject: The control plane: etcd and the elected roles.

## The problem

[3002](3002-peers-and-shards-remember-etcd.md) claimed that an old copy of the etcd of `--etcd` cannot be told from a sound restart while the nodes that remember are down. The proof fixed what a node records, and then found
two histories alike. Nothing made more than one node remember ([6801](6801-one-node-alone-remembered-ddl.md)), and only listed keys were landmarks ([6011](6011-an-old-etcd-repeated-a-sequence.md)).

## The rule

The members of the time quorum are *notaries*. A write to etcd returns only once one key, the *mark*, has been written after it, and most notaries have that revision on disk.
Each new connection to etcd is compared with most notaries before the mark is written through it. The majorities meet. Every statement on a table needed this majority already.

- The rule sits in the node's connection to etcd, so it covers jobs, slots, locks, the shard map and whatever comes next. A list names the keys that do not wait: leases, the time, and estimates. The timekeeper marks once a second for those.
- A reader can see a version before its writer has had it notarized. So each renewal of a schema lease is notarized too, which costs nothing unless the catalog, the map or the connection has changed.
- An old copy names old notaries. So an epoch with other nodes is announced first, and a comparison also asks most of the announced ones.
- A removed notary counts as one that has lost its disk, and `node remove` does not wait for the notaries.

## Options

| Option | Against it |
|---|---|
| Keep the exact schema version of each shard's last write | It misses DDL that no write has followed, and all that is not DDL. |
| A landmark for each kind of data | The next feature would forget its own, as sequences did. |
| Put the mark into each writer's transaction | Some transactions are at etcd's limit of operations. A node that has not compared yet would write a higher mark into an old etcd, and so destroy the evidence. |
| Refuse each connection to etcd until most notaries have answered | After the loss of most of them, one broken connection would leave no node on which to remove them. |
| A group of notaries with a record of its own | It would lag behind the time quorum, so two majorities would be needed for a while. |
| **A separate mark, and a lease that serves tables only once it is notarized** | One more write to etcd for each group of writes. |

Only the last was built. Our first draft tied nothing to a connection. A write could then be lost with the old etcd, and be notarized in its replacement.

## What it costs

Nothing with the embedded etcd but a few atomic loads. With `--etcd`, a write that waits takes one more write and one more read in etcd, a round trip, and a synced file on the notaries. Concurrent writes share these.
On three nodes of one overloaded machine, in three alternating runs, the median `CREATE TABLE` went from 12-15 ms to 23-27 ms, and an advisory lock with its release from 2 ms to 10-13 ms. An `INSERT` did not change.
While most notaries are down, such writes get 57P03 after 5 s with an unknown outcome, and `drain` is among them. A node that starts then, or reconnects to etcd, serves only superusers.

## What is left

etcd is old, and no notary that answers has the mark: most of them are on old or empty disks, or missed it, and the others are down. A lone node that has lost its file is the smallest case (`TestLimitNothingRemembersWhatAnOldEtcdLacks`).
A node that reaches too few notaries still shows its catalog to a superuser, who needs that for the repair. It reports no name as missing.
A caller whose write failed with an unknown outcome, and which then finds it done by a plain read, relies on the timekeeper's next mark. Schema versions and sequences do not.
Until the cluster has format 8, each node is its own notary.

The tests are `TestMostOfTheTimeQuorumRemembersWhatOneNodeHasConfirmed`, `TestEveryKindOfWriteReturnsOnlyOnceItIsNotarized`, `TestARunningNodeComparesEachNewConnectionWithTheNotaries`, `TestAVersionThatIsNotNotarizedServesOnlyTheCatalog`
and `TestTheNotariesThatAnyOldCopyOfEtcdNamesExposeIt`, which tries every revision of a random history of epochs.

# A damaged node decides shard by shard whether it may rebuild

Status: current.

## The problem

A node with a damaged store rebuilt only when every peer was healthy, and at most one was damaged. A node with a broken replica is not healthy.
So two damaged nodes with a broken replica each waited for one another for ever, as did any three damaged nodes that share shards. This was found by reading.

## The rule

An empty replica needs two things. It must hear from both other replicas, and a broken one can answer ([225](225-a-broken-replica-stays-in-raft-and-retries.md)). And one of them must be able to send it the shard.
So each node now reports whether it votes, and which of its replicas are unsound. A damaged node rebuilds when all its peers vote and each of its shards is sound on one of them.

Damage is found only when it is read, so a replica on a damaged node counts as unsound until a scrub has read all of it. A node scrubs only while one of its peers is damaged too.

| How to keep two from rebuilding at once | Against |
|---|---|
| The lower ID goes first, as before | The lower may be unable to go until the higher has. |
| A lock in etcd | A damaged node may have to rebuild while etcd has no quorum. |
| Stop reporting as a voter, then ask the peers again (chosen) | Both may give way. They try again after a random pause. |

## What remains

Damage that is found while a node starts still makes it drop its store at once, because it cannot run to ask.
Two damaged nodes still wait for each other if each also has a replica whose log has not recovered, and which only a rebuild would repair. We know of no way to reach that state while the shard has a majority.

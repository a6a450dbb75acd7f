# Found a new shard as if its first state were an old disk

Status: current.

## The problem

A split's children are the first Raft groups that begin after their cluster. A node that finds a child in the map, and has no replica, cannot tell whether it never made one or has lost it with its disk.
If it makes a fresh one and votes, it may vote twice in a term, or elect a leader without a committed entry. If it counts as having lost data, all three founders wait for each other for ever.

## The decision

The map's record has a phase `Founding`, during which nothing of value is stored in the children. Only in that phase does a founder create the initial state, and it treats that as an old copy of its disk: it asks its peers before it votes.
The parent's leader ends the phase once every child has a leader. From then on a node without a replica is one with an empty disk, as in any shard.
A node reads the map when it starts, so whatever it has forgotten was acknowledged before a time at which it saw the phase `Founding`.

We considered having the parent's log entry create the children. A replica that is restored from an old disk would apply it again, long after.

## The other end

A node that has erased a shard must not answer a recovery request as a blank replica. A peer with a stale map could take that for a quorum, and revive the parent from before its seal. So it stays silent.

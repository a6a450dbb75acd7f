# Even out bytes by swapping replicas, after the counts are even

Status: current.

Shards used to be equal ranges of hashes, so their count stood for their bytes and for their load. After splits one may be twice another.

We considered weighting the planner by bytes. Sizes change with every compaction, so its plans would no longer be stable, and the count still matters, for Raft's costs and the leaderships.
Instead, when the planner has nothing to do, two nodes swap a larger replica for a smaller one. That keeps the counts and the zones, and lowers the sum of the squares of the nodes' bytes, so it ends.

A swap needs a gap of a fifth of the mean and of 256 MB, and shards that differ by a fifth. There is one swap at a time. We first required the gap to shrink by a quarter, which left clusters with many small shards uneven.

While a parent and its children both exist, the balancer only repairs and drains. Their counts are about to change, and a split waits for a moving parent.

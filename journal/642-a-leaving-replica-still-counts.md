# A damaged node keeps its files for the shards that it is leaving, and until it has caught up

Status: current.

**How it showed.** A node with a bad file rightly kept its store while a peer was down. Once it was drained it dropped its store and its log, and deleted them at once.
The shard had not moved yet, and lost its majority.

**The cause.** The node took its shards from the desired placement, which drops a node when the move begins. By reading, it also deleted what it had set aside as soon as its peers
called themselves sound, although nothing had read their files yet.

**The fix.** A shard is a node's, and the node is its other replicas' peer, until the balancer has seen the move end (`placement.Map.Holders`). A leaving replica is never counted on to restore another.
Files that were set aside are deleted only when the node itself has caught up. By then each of its shards has been read in full at a peer, under checksums.

**The tests.** `TestADrainedNodeKeepsADamagedStoreThatItsShardNeeds` and `TestDamagedFilesAreKeptUntilTheNodeHasCaughtUp`.

**The cost.** `damaged/` takes its space for longer: until the new store is whole, and no peer is in a move.

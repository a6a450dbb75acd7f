package replica_test

import (
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

func TestQuiescentGroupsCommitMoveAndReplaceTheirLeaders(t *testing.T) {
	tier.Long(t)
	const shards = 132 // just enough
	// It runs alone, since so many groups would slow the other tests.
	h := startHarness(t, replicatest.Options{Nodes: 3, Shards: shards, PowerLoss: true})
	awaitQuiescence := func() {
		for _, node := range []base.NodeID{1, 2, 3} {
			h.Await("groups to quiesce", func() bool { return h.Node(node).Host.Quiescent() > 0 })
		}
	}
	awaitQuiescence()
	h.write(0, 3, 8)
	h.converge(0)

	h.Placement.Move(0, 2, 3)
	h.Await("the shard to follow its placement", func() bool { return !slices.Contains(h.Group(2, 0).Voters(), 1) })

	awaitQuiescence()
	h.Isolate(1)
	for shard := range base.ShardID(shards / 10) {
		h.write(shard, 1, 8)
	}
	h.Heal(1)
	h.converge(3)
	awaitQuiescence()
}

package replica_test

import (
	"fmt"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
)

func TestALeaderLearnsHowMuchSpaceItsFollowersHaveLeft(t *testing.T) {
	t.Parallel()
	h := startHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	for _, step := range []struct {
		low  map[base.NodeID]bool
		want bool
	}{
		{nil, false},
		{map[base.NodeID]bool{2: true, 3: true}, true},
		{map[base.NodeID]bool{3: true}, false},
	} {
		for _, id := range []base.NodeID{2, 3} {
			h.Node(id).Full.Store(true)
			h.Node(id).Low.Store(step.low[id])
		}
		h.Await(fmt.Sprintf("the leader to say %v of the low disks %v", step.want, step.low), func() bool {
			g := h.Group(h.Leader(0), 0)
			return g.OutOfSpace() && g.LowOnSpace() == step.want
		})
	}
}

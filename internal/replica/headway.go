package replica

import (
	"slices"
	"time"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// maxUsefulSnapshots allows a newcomer one that fails, one that the log outruns, and
// the one that follows. To be sent more is no headway.
const maxUsefulSnapshots = 3

// Headway is what a shard's leader says of a move.
type Headway struct {
	// Settled says that the members are just the nodes asked about, all of them
	// voters, and that no change to that is under way.
	Settled bool
	// Stalled is how long a learner has failed to catch up. The time that it takes
	// to copy the shard does not count, as that may be any.
	Stalled time.Duration
}

// Headway returns how a shard's move to some nodes is getting on, or nothing if
// this node does not lead it.
func (h *Host) Headway(shard store.ShardID, nodes []transport.NodeID) (headway Headway) {
	g := h.Group(shard)
	if g == nil {
		return headway
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.leading() || g.applied.index < g.steering.changeIndex:
	case len(g.applied.learners) == 0:
		headway.Settled = slices.Equal(slices.Sorted(slices.Values(g.applied.voters)), slices.Sorted(slices.Values(nodes)))
	case slices.Contains(nodes, g.applied.learners[0]):
		headway.Stalled = time.Duration(h.ticks.Load()-g.steering.gotOn) * tickInterval
	}
	return headway
}

// noteHeadway is called at each tick of a leader. It needs g.mu.
func (g *Group) noteHeadway(now int64) {
	copying := func(node transport.NodeID) bool {
		_, sending := g.snapshotsTo.Load(node)
		return sending && g.steering.snapshots <= maxUsefulSnapshots
	}
	if len(g.applied.learners) == 0 || slices.ContainsFunc(g.applied.learners, copying) {
		g.steering.gotOn = now
	}
}

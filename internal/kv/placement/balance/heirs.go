package balance

import (
	"slices"

	"ledgerline/internal/base"
)

// A succession is a preferred leader and its heir: the node that an assignment lists second. The heir wins
// the election when the leader fails, unless its log is the shorter, and gets the shard when the leader stops.
type succession struct{ leader, heir base.NodeID }

// spreadHeirs reorders followers until no heir would inherit two more of a node's shards than another follower
// of one of those shards. That moves neither a replica nor a leadership. It waits for all other edits, since
// those would undo its work.
func (p *planner) spreadHeirs() {
	if p.moves > 0 || len(p.edits) > 0 {
		return
	}
	inherited := map[succession]int{}
	for _, w := range p.assignments {
		if len(w.Nodes) > 1 {
			inherited[succession{w.Nodes[0], w.Nodes[1]}]++
		}
	}
	for shard, w := range slices.Backward(p.assignments) {
		if len(w.Nodes) != Copies || !p.atRest(w) || len(p.edits) >= p.limits.Total {
			continue
		}
		leader, heir, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		if from, to := (succession{leader, heir}), (succession{leader, other}); inherited[from] >= inherited[to]+2 {
			inherited[from]--
			inherited[to]++
			p.edit(shard, Assignment{Nodes: []base.NodeID{leader, other, heir}})
		}
	}
}

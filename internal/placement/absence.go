package placement

import (
	"log/slog"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/transport"
)

// outageDivisor says what part of the active nodes may be down, unless that is
// only one, and still be given up on. More is a fault of the network, a zone or
// etcd. The data is then likely to be intact, and to copy it all would swamp the
// nodes that are left just when they have the others' traffic too.
const outageDivisor = 4

// absences tells which nodes have been down for too long. It starts afresh with
// each balancer, so a node may be given longer, but never less.
type absences struct {
	deadAfter time.Duration
	since     map[transport.NodeID]time.Time
	outage    bool
}

// judge returns the nodes whose states should change, with their new ones.
func (a *absences) judge(now time.Time, nodes []control.Node, states map[transport.NodeID]State) map[transport.NodeID]State {
	changes, since, active := map[transport.NodeID]State{}, map[transport.NodeID]time.Time{}, 0
	for _, node := range nodes {
		switch state := states[node.ID]; {
		case state == Dead && node.Live:
			changes[node.ID] = Active
		case state == Active:
			if active++; !node.Live {
				since[node.ID] = now
			}
		}
	}
	outage := len(since) > max(1, active/outageDivisor)
	if outage && !a.outage {
		slog.Warn("so many nodes are down that none is given up on; drain or remove those that will not return", "down", len(since), "of", active)
	}
	if a.outage = outage; outage {
		a.since = nil // the last to come back get their full time
		return changes
	}
	for id := range since {
		if began, ok := a.since[id]; ok {
			since[id] = began
		}
		if now.Sub(since[id]) >= a.deadAfter {
			changes[id] = Dead
		}
	}
	a.since = since
	return changes
}

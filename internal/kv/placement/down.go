package placement

import (
	"log/slog"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/placement/balance"
)

// At most one in outageDivisor of the active nodes, or a single node, may be down and still be declared
// dead. More than that points to a failure of the network or etcd. The data is then probably intact, and
// copying it all would overload the remaining nodes just when they have taken on the others' traffic.
const outageDivisor = 4

// A tally counts active nodes.
type tally struct{ all, down int }

func (t tally) tooManyDown() bool { return t.down > max(1, t.all/outageDivisor) }

// isOutage reports whether too many nodes are down for any to be declared dead. One zone of three or
// more does not count. Every shard has a majority without it, and would lose that at the next failure.
func isOutage(cluster tally, zones map[string]tally) bool {
	for _, zone := range zones {
		if rest := (tally{cluster.all - zone.all, cluster.down - zone.down}); len(zones) >= balance.Copies && !rest.tooManyDown() {
			return false
		}
	}
	return cluster.tooManyDown()
}

// downNodes tracks how long nodes have been down. It starts afresh with each balancer, so a node may get
// more time than deadAfter, but never less.
type downNodes struct {
	deadAfter time.Duration
	since     map[base.NodeID]time.Time
	outage    bool
}

// stateChanges returns the nodes whose states should change, with their new ones.
func (a *downNodes) stateChanges(now time.Time, nodes []control.Node, states map[base.NodeID]State) map[base.NodeID]State {
	changes, since, active := map[base.NodeID]State{}, map[base.NodeID]time.Time{}, 0
	zones := map[string]tally{}
	for _, node := range nodes {
		switch state := states[node.ID]; {
		case state == Dead && node.Live:
			changes[node.ID] = Active
		case state == Active:
			active++
			zone := zones[node.Zone]
			zone.all++
			if !node.Live {
				since[node.ID] = now
				zone.down++
			}
			zones[node.Zone] = zone
		}
	}
	outage := isOutage(tally{active, len(since)}, zones)
	if outage && !a.outage {
		slog.Warn("so many nodes are down that none is declared dead; drain or remove those that will not return", "down", len(since), "of", active)
	}
	a.outage = outage
	if outage {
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

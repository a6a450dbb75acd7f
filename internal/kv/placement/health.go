package placement

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/placement/balance"
)

// The balancer reads the whole registry and the whole map anyway, so it is the one node that reports
// on the cluster's health. On every other node these gauges are zero.
var (
	nodesDown = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_cluster_nodes_down", Help: "Nodes that are not live and have not been removed, if this node is the balancer.",
	})
	underReplicated = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_cluster_under_replicated_shards", Help: "Shards with fewer live copies than they should have, if this node is the balancer.",
	})
	withoutMajority = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_cluster_unavailable_shards", Help: "Shards that lack a live majority of their copies, if this node is the balancer.",
	})
)

// A healthLog logs each change in which nodes are down, and in how many shards lack copies.
type healthLog struct {
	down             map[base.NodeID]bool
	lacking, stopped int
}

func (h *healthLog) observe(nodes []control.Node, v *view) {
	down, live := map[base.NodeID]bool{}, map[base.NodeID]bool{}
	for _, node := range nodes {
		live[node.ID] = node.Live
		if !node.Live && v.states[node.ID] != Removed {
			down[node.ID] = true
		}
		if down[node.ID] && !h.down[node.ID] {
			slog.Warn("a node is down", "node", node.ID, "address", node.Address)
		} else if node.Live && h.down[node.ID] {
			slog.Info("a node is back", "node", node.ID, "address", node.Address)
		}
	}
	var lacking, stopped int
	for _, assignment := range v.hosted {
		copies := liveCopies(assignment, live)
		if copies < len(assignment.Nodes) {
			lacking++
		}
		if copies <= len(assignment.Nodes)/2 {
			stopped++
		}
	}
	if lacking > h.lacking || stopped > h.stopped {
		slog.Warn("shards are under-replicated", "shards", lacking, "without_majority", stopped)
	} else if lacking == 0 && h.lacking > 0 {
		slog.Info("every shard has all its copies again")
	}
	*h = healthLog{down: down, lacking: lacking, stopped: stopped}
	h.export()
}

func (h *healthLog) export() {
	nodesDown.Set(float64(len(h.down)))
	underReplicated.Set(float64(h.lacking))
	withoutMajority.Set(float64(h.stopped))
}

// liveCopies counts a replica that is leaving, and not the one that is to replace it.
func liveCopies(assignment balance.Assignment, live map[base.NodeID]bool) (copies int) {
	count := func(nodes []base.NodeID) (n int) {
		for _, node := range nodes {
			if live[node] {
				n++
			}
		}
		return n
	}
	return count(assignment.Nodes) - count(assignment.Arriving) + count(assignment.Leaving)
}

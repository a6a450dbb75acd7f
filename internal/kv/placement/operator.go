package placement

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/placement/balance"
)

// An operator only changes a node's state. The balancer does the rest.

// Drain makes the balancer move a node's replicas elsewhere, and keeps it empty until Undrain.
func (m *Map) Drain(ctx context.Context, id base.NodeID) error {
	return m.changeState(ctx, id, Draining, func(v *view, _ control.Node, all []control.Node) error {
		others := 0
		for _, node := range all {
			if node.ID != id && node.Live && v.states[node.ID] == Active {
				others++
			}
		}
		for _, assignment := range v.hosted {
			if slices.Contains(assignment.Nodes, id) && others < len(assignment.Nodes) {
				return pgerr.New(pgerr.NotInPrerequisiteState, "too few nodes would be left without node %d", id).
					WithDetail("Each of its shards has %d copies, and %d other nodes are live and active.", len(assignment.Nodes), others).
					WithHint("Add a node first.")
			}
		}
		return nil
	})
}

// Undrain lets a node have replicas again.
func (m *Map) Undrain(ctx context.Context, id base.NodeID) error {
	return m.changeState(ctx, id, Active, func(v *view, _ control.Node, _ []control.Node) error {
		if v.states[id] == Dead {
			return pgerr.New(pgerr.NotInPrerequisiteState, "node %d is dead, not draining", id).WithHint("Start it.")
		}
		return nil
	})
}

// Remove declares that a node which is down, or drained, will never return. Its
// replicas are rebuilt on live nodes, and replicas that restarted stop waiting
// to hear from it.
func (m *Map) Remove(ctx context.Context, id base.NodeID) error {
	ctx = control.Unnotarized(ctx) // the node may be the notary that is missing
	return m.changeState(ctx, id, Removed, func(v *view, node control.Node, _ []control.Node) error {
		if node.Live && !v.statuses()[id].Drained() {
			return pgerr.New(pgerr.ObjectInUse, "node %d is live", id).WithHint("Drain it or stop it first.")
		}
		for shard, assignment := range v.hosted {
			if slices.Contains(assignment.Nodes, id) && len(assignment.Nodes) < balance.Copies && !slices.Contains(assignment.Arriving, id) {
				return pgerr.New(pgerr.NotInPrerequisiteState, "shard %d has no majority without node %d", shard, id)
			}
		}
		return nil
	})
}

// changeState gives a node a state, unless check returns an error.
func (m *Map) changeState(ctx context.Context, id base.NodeID, state State, check func(*view, control.Node, []control.Node) error) error {
	nodes, err := m.plane.Nodes(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(nodes, func(n control.Node) bool { return n.ID == id })
	if i < 0 {
		return pgerr.New(pgerr.UndefinedObject, "there is no node %d", id)
	}
	for {
		v, err := m.refresh(ctx)
		switch {
		case err != nil || v.states[id] == state:
			return err
		case v.states[id] == Removed:
			return pgerr.New(pgerr.NotInPrerequisiteState, "node %d has been removed", id).
				WithHint("To use its machine again, start a node with an empty directory at another address.")
		}
		if err := check(v, nodes[i], nodes); err != nil {
			return err
		}
		if err := v.commit(ctx, m.plane, []clientv3.Op{setState(id, state)}); !errors.Is(err, errRaced) {
			return err
		}
	}
}

// Package placement keeps the shard map, which says which nodes should host each shard, and runs the
// balancer that edits it, much as TiDB's placement driver does. The map lives in etcd, and every node
// keeps a copy that it reads without a lock.
//
// Invariants:
//
//  1. The map holds only the desired placement. Each shard's leader moves its Raft group toward it in
//     safe steps (see package replica). So a stale copy can delay a request, but is never unsafe.
//  2. Only the elected balancer edits assignments, as package balance decides. An operator changes only a
//     node's state.
//  3. An edit commits only if the map has not changed since it was read. The record of a split is the
//     exception: it is edited on its own (split.go).
//
// Its keys in etcd:
//
//	placement/edited       what the last edit wrote; the only key that is watched
//	placement/founding     every shard's initial nodes; written once
//	placement/new-shards/N the record of the split whose first child is N
//	placement/shards/N     a shard's assignment, if it has changed since
//	placement/states/ID    a node's State, if it has ever been other than Active
//	packed-placement       all of the above as of some revision, if they are many
//	voters/N               every node that may vote in a shard, if its members have changed
//	disk-epochs/ID         the epoch that a node last wrote to its disk
package placement

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement/balance"
)

// A State says whether a node should have replicas.
type State = balance.State

// See package balance.
const (
	Active   = balance.Active
	Draining = balance.Draining
	Dead     = balance.Dead
	Removed  = balance.Removed
)

const (
	retryDelay = 100 * time.Millisecond
	// rereadInterval is the fallback for a watch that has gone silent. A node that missed a split for good could
	// never reach that range again. It is half of the time for which a request waits for a shard.
	rereadInterval = 5 * time.Second
)

// A Map is one node's copy of the shard map.
type Map struct {
	plane   *control.Plane
	current atomic.Pointer[view]
}

// Open reads the map, making it first if the cluster is new. It tries until ctx ends.
func Open(ctx context.Context, plane *control.Plane) (*Map, error) {
	m := &Map{plane: plane}
	return m, retry(ctx, func() error {
		v, err := loadPacked(ctx, plane)
		if err == nil {
			v, err = v.refreshed(ctx, plane)
		}
		if err == nil && v.founding == nil {
			if err = bootstrap(ctx, plane); err == nil {
				v, err = v.refreshed(ctx, plane)
			}
		}
		m.current.Store(v)
		return err
	})
}

// Run keeps the copy current until ctx ends.
func (m *Map) Run(ctx context.Context) {
	var rereading sync.WaitGroup
	defer rereading.Wait()
	rereading.Go(func() {
		for async.Sleep(ctx, control.Jitter(m.plane.ScaleInterval(rereadInterval))) {
			_ = m.Refresh(ctx) // after an error, the next turn tries again
		}
	})
	m.plane.Watch(ctx, editedKey, func(update control.Update) {
		for _, change := range update.Changes {
			m.plane.NoteLandmark(editedKey, change.Revision)
			if v, ok := m.current.Load().afterEdit(change); ok {
				m.adopt(v)
			}
		}
		if n := len(update.Changes); n == 0 || update.Changes[n-1].Revision <= m.current.Load().revision {
			return
		}
		_ = retry(ctx, func() error { // it fails only with ctx
			_, err := m.refresh(ctx)
			return err
		})
	})
}

// Layout returns the live shards and their ranges.
func (m *Map) Layout() *hashspace.Layout { return m.current.Load().shards }

// ShardOf returns the shard that owns a hash.
func (m *Map) ShardOf(hash uint64) base.ShardID { return m.Layout().ShardOf(hash) }

// Replicas returns the nodes that should host a shard, its preferred leader
// first. The caller must not change them. There are none for a shard that this copy does not have yet.
func (m *Map) Replicas(shard base.ShardID) []base.NodeID {
	if assignments := m.current.Load().assignments; int(shard) < len(assignments) {
		return assignments[shard].Nodes
	}
	return nil
}

// Holders returns the nodes that a shard may depend on: its Replicas, and those that
// it is still leaving, unless they are gone for good.
func (m *Map) Holders(shard base.ShardID) []base.NodeID {
	assignments := m.current.Load().assignments
	if int(shard) >= len(assignments) {
		return nil
	}
	leaving := slices.DeleteFunc(slices.Clone(assignments[shard].Leaving), m.Removed)
	return slices.Concat(assignments[shard].Nodes, leaving)
}

// HasOnlyCopy reports whether a node holds a shard, and any other Holders have yet to receive it.
func (m *Map) HasOnlyCopy(node base.NodeID, shard base.ShardID) bool {
	holders := m.Holders(shard)
	return slices.Contains(holders, node) && !slices.ContainsFunc(holders, func(other base.NodeID) bool {
		return other != node && !slices.Contains(m.current.Load().assignments[shard].Arriving, other)
	})
}

// OtherReplica returns a node to ask for a shard that is not assigned to this one, or 0. It picks at
// random, since any one of them may be down.
func (m *Map) OtherReplica(shard base.ShardID) base.NodeID {
	nodes := m.Replicas(shard)
	if len(nodes) == 0 || slices.Contains(nodes, m.plane.Self()) {
		return 0
	}
	return nodes[rand.N(len(nodes))]
}

// Founders returns a shard's initial voters.
func (m *Map) Founders(shard base.ShardID) []base.NodeID {
	return m.current.Load().founding[shard]
}

// State returns a node's state.
func (m *Map) State(node base.NodeID) State { return m.current.Load().states[node] }

// Leaving reports whether a node is to have no more work: it is drained, dead or removed.
func (m *Map) Leaving(node base.NodeID) bool { return m.State(node) != Active }

// Removed reports whether a node is gone for good. A Dead one is not: it may return with votes and log
// entries that no other node has.
func (m *Map) Removed(node base.NodeID) bool { return m.State(node) == Removed }

// Nodes returns every node that has not been removed. It tries until ctx ends, and then returns none.
func (m *Map) Nodes(ctx context.Context) (ids []base.NodeID) {
	_ = retry(ctx, func() error {
		nodes, err := m.plane.Nodes(ctx)
		for _, node := range nodes {
			if !m.Removed(node.ID) {
				ids = append(ids, node.ID)
			}
		}
		return err
	})
	return ids
}

// A NodeStatus summarizes what the map assigns to one node.
type NodeStatus struct {
	State    State
	Replicas int // assigned to it, or still leaving it
	Moving   int // of those, the ones that are arriving or leaving
}

// Drained reports whether a drain has emptied the node.
func (h NodeStatus) Drained() bool { return h.State == Draining && h.Replicas == 0 }

// NodeStatuses returns each node's status, read afresh from etcd.
func (m *Map) NodeStatuses(ctx context.Context) (map[base.NodeID]NodeStatus, error) {
	v, err := m.refresh(ctx)
	if err != nil {
		return nil, err
	}
	return v.statuses(), nil
}

func (v *view) statuses() map[base.NodeID]NodeStatus {
	statuses := map[base.NodeID]NodeStatus{}
	for node, state := range v.states {
		statuses[node] = NodeStatus{State: state}
	}
	for _, assignment := range v.hosted {
		for _, node := range slices.Concat(assignment.Nodes, assignment.Leaving) {
			h := statuses[node]
			h.Replicas++
			if slices.Contains(assignment.Arriving, node) || slices.Contains(assignment.Leaving, node) {
				h.Moving++
			}
			statuses[node] = h
		}
	}
	return statuses
}

// refresh brings the copy up to date from etcd, and returns it.
func (m *Map) refresh(ctx context.Context) (*view, error) {
	v, err := m.current.Load().refreshed(ctx, m.plane)
	if err != nil {
		return nil, err
	}
	m.adopt(v)
	return v, nil
}

// adopt makes a view the current one, unless that is as new.
func (m *Map) adopt(v *view) {
	if fault.On("placement.stale") {
		return
	}
	for old := m.current.Load(); old.revision < v.revision; old = m.current.Load() {
		m.current.CompareAndSwap(old, v)
	}
}

// bootstrap creates the map, unless another node does so first.
func bootstrap(ctx context.Context, plane *control.Plane) error {
	return plane.Bootstrap(ctx, foundingKey, func(founders []control.Node) string {
		var nodes []balance.Node
		for _, founder := range founders {
			nodes = append(nodes, balance.Node{ID: founder.ID, Zone: founder.Zone, Live: true})
		}
		var first layout
		for _, assignment := range balance.Bootstrap(nodes, plane.Cluster().Shards) {
			first = append(first, assignment.Nodes)
		}
		return string(wire.Marshal(&first))
	})
}

// retry repeats an idempotent call to etcd until it succeeds or ctx ends.
func retry(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		slog.Debug("placement is waiting for etcd", "error", err)
		if !async.Sleep(ctx, retryDelay) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

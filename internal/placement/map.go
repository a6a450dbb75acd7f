// Package placement says which nodes should host each shard. The map lives in
// etcd, and every node keeps a copy that it reads without a lock.
//
// The map states a wish. Each shard's leader moves its group toward it, a safe
// step at a time (see package replica), so to move a replica or a leader is
// only to edit the map, and a stale copy costs a detour but no safety. Wishes
// are edited by an elected balancer alone, as package balance decides.
//
// Its keys in etcd:
//
//	placement/edited       rewritten with each change; the only key that is watched
//	placement/founding     every shard's first nodes; written once
//	placement/shards/N     a shard's wish, if it has changed since
//	placement/states/ID    a node's State, if it has ever been other than Active
//	stamps/ID              the stamp that a node last put on its disk
package placement

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/fault"
	"ledgerline/internal/placement/balance"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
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

const retryDelay = 100 * time.Millisecond

// A Map is one node's copy of the shard map.
type Map struct {
	plane   *control.Plane
	current atomic.Pointer[view]
}

// Open reads the map, making it first if the cluster is new. It tries until ctx ends.
func Open(ctx context.Context, plane *control.Plane) (*Map, error) {
	m := &Map{plane: plane}
	return m, persist(ctx, func() error {
		v, err := new(view).refreshed(ctx, plane)
		if err == nil && v.founding == nil {
			if err = found(ctx, plane); err == nil {
				v, err = v.refreshed(ctx, plane)
			}
		}
		m.current.Store(v)
		return err
	})
}

// Shards returns the number of shards.
func (m *Map) Shards() int { return len(m.current.Load().founding) }

// ShardOf returns the shard that owns a hash. Shards own equal ranges, in order.
func (m *Map) ShardOf(hash uint64) store.ShardID {
	shard, _ := bits.Mul64(hash, uint64(m.Shards()))
	return store.ShardID(shard)
}

// Replicas returns the nodes that should host a shard, its preferred leader
// first. The caller must not change them.
func (m *Map) Replicas(shard store.ShardID) []transport.NodeID {
	return m.current.Load().wishes[shard].Nodes
}

// Leaving returns the other nodes that may still host a shard. The caller must
// not change them.
func (m *Map) Leaving(shard store.ShardID) []transport.NodeID {
	return m.current.Load().wishes[shard].Leaving
}

// Elsewhere returns a node to ask for a shard that does not belong on this one,
// or 0. It varies, as any one of them may be down.
func (m *Map) Elsewhere(shard store.ShardID) transport.NodeID {
	nodes := m.Replicas(shard)
	if slices.Contains(nodes, m.plane.Self()) {
		return 0
	}
	return nodes[rand.N(len(nodes))]
}

// Founders returns the nodes that a shard began on.
func (m *Map) Founders(shard store.ShardID) []transport.NodeID {
	return m.current.Load().founding[shard]
}

// State returns a node's state.
func (m *Map) State(node transport.NodeID) State { return m.current.Load().states[node] }

// Removed reports whether a node is gone for good. A Dead one is not: it may
// return with promises that only it knows of.
func (m *Map) Removed(node transport.NodeID) bool { return m.State(node) == Removed }

// A Holding is what the map gives one node.
type Holding struct {
	State    State
	Replicas int // that it has or may have
	Moving   int // of those, the ones on their way in or out
}

// Drained reports whether a drain has emptied the node.
func (h Holding) Drained() bool { return h.State == Draining && h.Replicas == 0 }

// Holdings returns the nodes' holdings, as etcd has them now.
func (m *Map) Holdings(ctx context.Context) (map[transport.NodeID]Holding, error) {
	v, err := m.refresh(ctx)
	if err != nil {
		return nil, err
	}
	return v.holdings(), nil
}

func (v *view) holdings() map[transport.NodeID]Holding {
	holdings := map[transport.NodeID]Holding{}
	for node, state := range v.states {
		holdings[node] = Holding{State: state}
	}
	for _, wish := range v.wishes {
		for _, node := range slices.Concat(wish.Nodes, wish.Leaving) {
			h := holdings[node]
			if h.Replicas++; slices.Contains(wish.Arriving, node) || slices.Contains(wish.Leaving, node) {
				h.Moving++
			}
			holdings[node] = h
		}
	}
	return holdings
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
		if m.current.CompareAndSwap(old, v) {
			close(old.replaced)
		}
	}
}

// found makes the map, unless another node does so first.
func found(ctx context.Context, plane *control.Plane) error {
	return plane.Found(ctx, foundingKey, func(founders []control.Node) string {
		var nodes []balance.Node
		for _, founder := range founders {
			nodes = append(nodes, balance.Node{ID: founder.ID, Zone: founder.Zone, Live: true})
		}
		var first layout
		for _, wish := range balance.Found(nodes, plane.Cluster().Shards) {
			first = append(first, wish.Nodes)
		}
		return string(wire.Marshal(&first))
	})
}

// persist repeats an idempotent use of etcd until it succeeds or ctx ends.
func persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		slog.Debug("placement is waiting for etcd", "error", err)
		if !control.Sleep(ctx, retryDelay) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

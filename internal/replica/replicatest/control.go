package replicatest

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"

	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// A Placement is a shard map that a test edits by hand.
type Placement struct {
	founders [][]transport.NodeID
	moved    sync.Map // store.ShardID to []transport.NodeID
	leaving  sync.Map // likewise
	removed  sync.Map // of transport.NodeID
}

func newPlacement(nodes, shards int) *Placement {
	p := &Placement{founders: make([][]transport.NodeID, shards)}
	for shard := range shards {
		for i := range min(3, nodes) {
			p.founders[shard] = append(p.founders[shard], transport.NodeID((shard+i)%nodes+1))
		}
	}
	return p
}

// Shards implements replica.Placement.
func (p *Placement) Shards() int { return len(p.founders) }

// ShardOf returns the shard that owns a hash.
func (p *Placement) ShardOf(hash uint64) store.ShardID {
	shard, _ := bits.Mul64(hash, uint64(p.Shards()))
	return store.ShardID(shard)
}

// Founders implements replica.Placement.
func (p *Placement) Founders(shard store.ShardID) []transport.NodeID { return p.founders[shard] }

// Replicas implements replica.Placement.
func (p *Placement) Replicas(shard store.ShardID) []transport.NodeID {
	if nodes, ok := p.moved.Load(shard); ok {
		return nodes.([]transport.NodeID)
	}
	return p.founders[shard]
}

// Move says where a shard should be, its preferred leader first.
func (p *Placement) Move(shard store.ShardID, nodes ...transport.NodeID) { p.moved.Store(shard, nodes) }

// Leaving implements replica.Placement.
func (p *Placement) Leaving(shard store.ShardID) []transport.NodeID {
	nodes, _ := p.leaving.Load(shard)
	leaving, _ := nodes.([]transport.NodeID)
	return leaving
}

// Leave says which nodes a shard has yet to be seen to leave.
func (p *Placement) Leave(shard store.ShardID, nodes ...transport.NodeID) {
	p.leaving.Store(shard, nodes)
}

// Removed implements replica.Placement.
func (p *Placement) Removed(node transport.NodeID) bool {
	_, removed := p.removed.Load(node)
	return removed
}

// Remove declares a node gone for good.
func (p *Placement) Remove(node transport.NodeID) { p.removed.Store(node, nil) }

// stamps implements replica.Stamps.
type stamps struct {
	last        atomic.Value
	unreachable atomic.Bool
}

func (s *stamps) Load(context.Context) (replica.Stamp, error) {
	stamp, _ := s.last.Load().(replica.Stamp)
	return stamp, nil
}

func (s *stamps) Report(_ context.Context, stamp replica.Stamp) error {
	if s.unreachable.Load() {
		return errors.New("the control plane is out of reach")
	}
	s.last.Store(stamp)
	return nil
}

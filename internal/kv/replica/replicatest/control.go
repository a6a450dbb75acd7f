package replicatest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/replica"
)

// A Placement is a shard map that a test edits by hand.
type Placement struct {
	founders [][]base.NodeID
	layout   *hashspace.Layout
	moved    sync.Map    // base.ShardID to []base.NodeID
	removed  sync.Map    // of base.NodeID
	added    atomic.Bool // see AddShard
}

func newPlacement(nodes, shards int) *Placement {
	p := &Placement{founders: make([][]base.NodeID, shards), layout: hashspace.Even(shards)}
	for shard := range shards {
		for i := range min(3, nodes) {
			p.founders[shard] = append(p.founders[shard], base.NodeID((shard+i)%nodes+1))
		}
	}
	return p
}

// Layout returns the shards, which are never split.
func (p *Placement) Layout() *hashspace.Layout { return p.layout }

// ShardIDs implements replica.Placement.
func (p *Placement) ShardIDs() int { return len(p.founders) + len(p.Unfounded()) }

// AddShard begins one more shard, on the founders of the first, as a split does. It stays unfounded.
func (p *Placement) AddShard() { p.added.Store(true) }

// Unfounded implements replica.Placement.
func (p *Placement) Unfounded() []base.ShardID {
	if !p.added.Load() {
		return nil
	}
	return []base.ShardID{base.ShardID(len(p.founders))}
}

// Gone implements replica.Placement.
func (p *Placement) Gone(base.ShardID) bool { return false }

// Successors implements replica.Placement.
func (p *Placement) Successors(base.ShardID) []base.ShardID { return nil }

// ShardOf returns the shard that owns a hash.
func (p *Placement) ShardOf(hash uint64) base.ShardID {
	return p.layout.ShardOf(hash)
}

// Founders implements replica.Placement.
func (p *Placement) Founders(shard base.ShardID) []base.NodeID {
	return p.founders[int(shard)%len(p.founders)]
}

// Replicas implements replica.Placement.
func (p *Placement) Replicas(shard base.ShardID) []base.NodeID {
	if nodes, ok := p.moved.Load(shard); ok {
		return nodes.([]base.NodeID)
	}
	return p.Founders(shard)
}

// HasOnlyCopy implements replica.Placement.
func (p *Placement) HasOnlyCopy(node base.NodeID, shard base.ShardID) bool {
	nodes := p.Replicas(shard)
	return len(nodes) == 1 && nodes[0] == node
}

// Move says where a shard should be, its preferred leader first.
func (p *Placement) Move(shard base.ShardID, nodes ...base.NodeID) { p.moved.Store(shard, nodes) }

// Removed implements replica.Placement.
func (p *Placement) Removed(node base.NodeID) bool {
	_, removed := p.removed.Load(node)
	return removed
}

// Remove declares a node gone for good.
func (p *Placement) Remove(node base.NodeID) { p.removed.Store(node, nil) }

// Voters implements replica.VoterStore.
type Voters struct {
	ReadOnly atomic.Bool // makes every write fail

	mu      sync.Mutex
	records map[base.ShardID]replica.VoterRecord
}

func newVoters() *Voters { return &Voters{records: map[base.ShardID]replica.VoterRecord{}} }

// Load implements replica.VoterStore.
func (v *Voters) Load(_ context.Context, shard base.ShardID) (replica.VoterRecord, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.records[shard], nil
}

// Replace implements replica.VoterStore.
func (v *Voters) Replace(_ context.Context, shard base.ShardID, version int64, nodes []base.NodeID) (int64, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ReadOnly.Load() || v.records[shard].Version != version {
		return 0, errors.New("the write was refused")
	}
	v.records[shard] = replica.VoterRecord{Nodes: nodes, Version: version + 1, Built: v.records[shard].Built}
	return version + 1, nil
}

// KeepBuilt sets a shard's replica.VoterRecord.Built.
func (v *Voters) KeepBuilt(shard base.ShardID, receipt replica.Receipt) {
	v.mu.Lock()
	defer v.mu.Unlock()
	record := v.records[shard]
	record.Built = receipt
	v.records[shard] = record
}

// epochStore implements replica.DiskEpochStore.
type epochStore struct {
	reporting   sync.Mutex
	last        atomic.Value
	unreachable atomic.Bool
	shunned     atomic.Value
}

func (s *epochStore) LoadShunned(context.Context) (replica.ShunRecord, error) {
	record, _ := s.shunned.Load().(replica.ShunRecord)
	return record, nil
}

func (s *epochStore) ReplaceShunned(_ context.Context, record replica.ShunRecord, _ uint64) error {
	if s.unreachable.Load() {
		return errors.New("the control plane is out of reach")
	}
	s.shunned.Store(record) // no write is ever late
	return nil
}

func (s *epochStore) Load(context.Context) (replica.DiskEpoch, error) {
	epoch, _ := s.last.Load().(replica.DiskEpoch)
	return epoch, nil
}

func (s *epochStore) Report(_ context.Context, epoch replica.DiskEpoch) error {
	if s.unreachable.Load() {
		return errors.New("the control plane is out of reach")
	}
	s.reporting.Lock()
	defer s.reporting.Unlock()
	if last, _ := s.last.Load().(replica.DiskEpoch); epoch.Number >= last.Number {
		s.last.Store(epoch)
	}
	return nil
}

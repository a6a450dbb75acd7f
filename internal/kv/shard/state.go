package shard

import (
	"encoding/binary"
	"maps"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// The kinds of record that a shard keeps beside its versions.
const (
	marksKind       = 'm' // the one marks record
	indexKind       = 'x' // an indexState, by index
	prepareKind     = 'r' // the command that prepared each attempt whose outcome is not logged, in pieces
	irrevocableKind = 'f' // a marker for each of those prepares that can no longer be withdrawn
	outcomeKind     = 'o' // a bundle of outcomes, by its latest attempt
	changesKind     = 'g' // the change log: the keys that a commit wrote, by its time
	sstSetKind      = 'p' // a marker for each SST set that this replica holds
	splitKind       = 's' // the one SplitState, if the shard has ever been a parent
	activeKind      = 'a' // a marker that a child has been activated
	sharedKind      = 'c' // the last sharedCommits, by partner
	tallyKind       = 't' // a tally of garbage, by time and index
	feedKind        = 'l' // the one feedState, if a change feed has ever read the shard
	lapsKind        = 'w' // the one record of where this replica's GC has got to
)

// marks are the shard's replicated watermarks.
type marks struct {
	ReadLeaseEnd   base.Timestamp // nothing was read, committed or pinned above it
	Fence          uint64         // the oldest schema version that is accepted
	SafePoint      base.Timestamp // GC may remove the versions that only reads below it could see
	OldestAccepted base.Timestamp // attempts made before it are no longer accepted
	RefusedBefore  base.Timestamp // nor those made before this, which a query about an unseen attempt raises
	ResolvedBefore base.Timestamp // from GCLimits: no shard needs the outcomes of older attempts, so they may be gone
}

func (m *marks) Wire(c *wire.Codec) {
	wire.Int(c, &m.ReadLeaseEnd)
	wire.Uint(c, &m.Fence)
	wire.Int(c, &m.SafePoint)
	wire.Int(c, &m.OldestAccepted)
	wire.Int(c, &m.RefusedBefore)
	wire.Int(c, &m.ResolvedBefore)
}

// fenceAfter returns the fence once a write of the given schema version is accepted. F1 allows
// at most two versions in use, so a node with an older one has lost its lease.
func fenceAfter(fence, version uint64) uint64 { return max(fence+1, version) - 1 }

// An indexPhase is how far a job has taken an index on this shard. It only ever advances, so a
// late message from a deposed job owner cannot reopen anything.
type indexPhase uint8

const (
	pinned   indexPhase = iota + 1 // history is kept from Snapshot on, and SSTs with that timestamp may be ingested
	unpinned                       // the pin has ended for good: no more ingests
	removed                        // no more reads; the keys may be gone
)

type indexState struct {
	Phase    indexPhase
	Snapshot base.Timestamp // 0 for a pin that has only opened the side log
}

func (s *indexState) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Phase)
	wire.Int(c, &s.Snapshot)
}

// state is the small part of the replicated state. A copy is a snapshot: the
// map is replaced, never changed.
type state struct {
	marks
	indexes map[base.IndexID]indexState
	pins    int // how many of them are pinned
	split   SplitState
	feed    feedState
	filling bool // it is a child that has not been activated
}

func (s *state) isPinned(index base.IndexID, at base.Timestamp) bool {
	return s.indexes[index] == indexState{pinned, at}
}

// takes reports whether old versions may be added now: those of a build, or of a parent.
func (s *state) takes(index base.IndexID, pin base.Timestamp) bool {
	return index == FromParent && s.filling || s.isPinned(index, pin)
}

// mayYetTake reports whether takes holds for an SST set now, or may later.
func (s *state) mayYetTake(set sstSet) bool {
	if set.Index == FromParent {
		return s.filling
	}
	index := s.indexes[set.Index]
	return index.Phase <= pinned && index.Snapshot <= set.Snapshot
}

func (s *state) countPins() {
	s.pins = 0
	for _, index := range s.indexes {
		if index.Phase == pinned {
			s.pins++
		}
	}
}

// advanceIndex moves an index on to next, and reports whether that is a change.
func (s *state) advanceIndex(index base.IndexID, next indexState) bool {
	now := s.indexes[index]
	if next.Phase == pinned && next.Snapshot != 0 {
		if now.Phase > pinned || next.Snapshot <= now.Snapshot || next.Snapshot < s.SafePoint {
			return false
		}
		s.ReadLeaseEnd = max(s.ReadLeaseEnd, next.Snapshot)
	} else if next.Phase <= now.Phase {
		return false
	}
	s.indexes = maps.Clone(s.indexes)
	s.indexes[index] = next
	s.countPins()
	return true
}

// inheritIndexes is advanceIndex for steps that pin nothing, and returns those that are a change.
// There is one for each index that the cluster has ever dropped, so it copies the map only once.
func (s *state) inheritIndexes(steps []indexTransition) (taken []indexTransition) {
	s.indexes = maps.Clone(s.indexes)
	for _, step := range steps {
		if step.To.Phase > s.indexes[step.Index].Phase {
			s.indexes[step.Index], taken = step.To, append(taken, step)
		}
	}
	s.countPins()
	return taken
}

// A loggedAttempt is an attempt with its prepare result, as it is logged.
type loggedAttempt struct {
	shardapi.PrepareResult
	Attempt *shardapi.Attempt
	// After lists the prepares on this shard that the attempt depends on: see dependency.go.
	After []shardapi.ID
}

func (r *loggedAttempt) Wire(c *wire.Codec) {
	r.PrepareResult.Wire(c)
	wire.Optional(c, &r.Attempt)
	if c.Since(wire.V3, len(r.After) > 0) {
		wire.Messages(c, &r.After)
	}
}

func attemptKey(shard base.ShardID, kind byte, id shardapi.ID) []byte {
	var name [20]byte
	return store.RecordKey(shard, kind, id.AppendTo(name[:0]))
}

func indexKey(shard base.ShardID, index base.IndexID) []byte {
	return store.RecordKey(shard, indexKind, binary.BigEndian.AppendUint32(nil, uint32(index)))
}

// decodeIndex reads a record that is stored under an indexKey.
func decodeIndex(key, value []byte) (id base.IndexID, index indexState, err error) {
	err = wire.Unmarshal(value, &index)
	return base.IndexID(binary.BigEndian.Uint32(store.RecordName(key))), index, err
}

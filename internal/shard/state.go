package shard

import (
	"encoding/binary"
	"maps"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// The kinds of record that a shard keeps beside its versions.
const (
	marksKind   = 'm' // the one marks record
	indexKind   = 'x' // an indexState, by index
	prepareKind = 'r' // the command that prepared each attempt whose outcome is not logged
	outcomeKind = 'o' // a bundle of outcomes, by its latest attempt
	garbageKind = 'g' // the keys that a commit overwrote, by its time
	pieceKind   = 'p' // a marker for each backfilled piece that this replica holds
	parkedKind  = 'u' // earlyWrites, by index and attempt
)

// marks are the shard's replicated watermarks.
type marks struct {
	Ceiling       clock.Timestamp // nothing was served, committed or pinned above it
	Fence         uint64          // the oldest schema version that is accepted
	Horizon       clock.Timestamp // versions that only older reads could see may be gone
	Floor         clock.Timestamp // attempts made before it are no longer accepted
	RefusedBefore clock.Timestamp // nor before this, which an inquiry raises
	Forgotten     clock.Timestamp // records of attempts made before it may be gone
}

func (m *marks) Wire(c *wire.Codec) {
	wire.Int(c, &m.Ceiling)
	wire.Uint(c, &m.Fence)
	wire.Int(c, &m.Horizon)
	wire.Int(c, &m.Floor)
	wire.Int(c, &m.RefusedBefore)
	wire.Int(c, &m.Forgotten)
}

// fenceAfter returns the fence once a write of the given version is accepted.
// At most two versions are in use, so whoever holds an older one has lost its lease.
func fenceAfter(fence, version uint64) uint64 { return max(fence+1, version) - 1 }

// An indexPhase is how far a job has taken an index on this shard. It only
// ever advances, so a message from a deposed owner cannot reopen anything.
type indexPhase uint8

const (
	pinned  indexPhase = iota + 1 // history is kept from Snapshot on, and entries stamped with it may be ingested
	closed                        // no more ingests
	removed                       // no more reads; the keys may be gone
)

type indexState struct {
	Phase    indexPhase
	Snapshot clock.Timestamp
}

func (s *indexState) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Phase)
	wire.Int(c, &s.Snapshot)
}

// state is the small part of the replicated state. A copy is a snapshot: the
// map is replaced, never changed.
type state struct {
	marks
	indexes map[store.IndexID]indexState
}

func (s *state) isPinned(index store.IndexID, at clock.Timestamp) bool {
	return s.indexes[index] == indexState{pinned, at}
}

// advanceIndex moves an index on to next, and reports whether that is a change.
func (s *state) advanceIndex(index store.IndexID, next indexState) bool {
	now := s.indexes[index]
	if next.Phase == pinned {
		if now.Phase > pinned || next.Snapshot <= now.Snapshot || next.Snapshot < s.Horizon {
			return false
		}
		s.Ceiling = max(s.Ceiling, next.Snapshot)
	} else if next.Phase <= now.Phase {
		return false
	}
	s.indexes = maps.Clone(s.indexes)
	s.indexes[index] = next
	return true
}

// A record is an attempt with the vote on it, as it is logged.
type record struct {
	Vote
	Attempt *Attempt
}

func (r *record) Wire(c *wire.Codec) {
	r.Vote.Wire(c)
	wire.Optional(c, &r.Attempt)
}

func attemptKey(shard store.ShardID, kind byte, id ID) []byte {
	var name [20]byte
	return store.RecordKey(shard, kind, id.appendTo(name[:0]))
}

func indexKey(shard store.ShardID, index store.IndexID) []byte {
	return store.RecordKey(shard, indexKind, binary.BigEndian.AppendUint32(nil, uint32(index)))
}

// decodeIndex reads a record that is stored under an indexKey.
func decodeIndex(key, value []byte) (id store.IndexID, index indexState, err error) {
	err = wire.Unmarshal(value, &index)
	return store.IndexID(binary.BigEndian.Uint32(store.RecordName(key))), index, err
}

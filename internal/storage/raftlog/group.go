package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base/invariant"
)

// maxKeptSlots bounds the record that a group keeps for reuse.
const maxKeptSlots = 64

// State is what a replica must remember besides its entries.
type State struct {
	Term, Vote, Commit uint64
	// LostData is set while the replica is known to lack data that it once had on disk.
	LostData bool
}

// A Group is one Raft group's part of the log. What is appended can be read at
// once, before it is durable. The caller serializes all calls on a Group.
type Group struct {
	// OnlyCopy says that what is appended now may commit without reaching any other node.
	OnlyCopy bool

	log     *Log
	id      GroupID
	state   State
	known   bool     // some record has set state
	base    entryID  // the entry before the first slot
	slots   []slot   // in order of index, and so of position
	evicted int      // the first so many slots have no entry in memory
	end     Position // of the group's last record
	scratch record   // reused by each Append
}

// State returns the group's state, and whether it was ever written.
func (g *Group) State() (State, bool) { return g.state, g.known }

// End returns the position that must be durable for the group's writes to be.
func (g *Group) End() Position { return g.end }

// Append records a state and entries, which replace any from their first index on.
func (g *Group) Append(state State, entries []*raftpb.Entry) {
	r := &g.scratch
	*r = record{kind: appendRecord, group: g.id, state: state, slots: slices.Grow(r.slots[:0], len(entries))[:len(entries)]}
	r.prev.index = g.last()
	if len(entries) > 0 {
		r.prev.index = entries[0].GetIndex() - 1
	}
	var err error
	if r.prev.term, err = g.Term(r.prev.index); err != nil {
		invariant.Violated("group %d appends to the Raft log after entry %d: %v", g.id, r.prev.index, err)
	}
	for i, e := range entries {
		if e.GetIndex() != r.prev.index+1+uint64(i) {
			invariant.Violated("group %d appends entry %d to the Raft log after entry %d", g.id, e.GetIndex(), r.prev.index+uint64(i))
		}
		data := e.GetData()
		r.slots[i] = slot{term: e.GetTerm(), kind: uint8(e.GetType()), size: uint32(len(data)), checksum: checksum(data), entry: e}
	}
	g.write(r)
	clear(r.slots) // or they would keep evicted entries alive
	if len(r.slots) > maxKeptSlots {
		r.slots = nil
	}
	g.Release(0)
}

// Reset records a state, and empties the log so that it continues after the
// given entry.
func (g *Group) Reset(state State, index, term uint64) {
	g.write(&record{kind: resetRecord, group: g.id, state: state, prev: entryID{index, term}})
}

// Drop forgets the group's state and entries.
func (g *Group) Drop() { g.write(&record{kind: dropRecord, group: g.id}) }

func (g *Group) write(r *record) {
	g.log.write(g, r)
	g.apply(r)
}

// apply brings memory up to date with a record, new or replayed.
func (g *Group) apply(r *record) {
	g.state, g.known = r.state, r.kind != dropRecord
	if r.kind == stateRecord {
		return
	}
	// In a replay, the entries up to prev may have been in deleted segments.
	if r.kind != appendRecord || r.prev.index < g.base.index || r.prev.index > g.last() {
		g.keepFirst(0)
		g.base = r.prev
	}
	g.keepFirst(int(r.prev.index - g.base.index))
	for _, s := range r.slots {
		s.before = g.totalWeight()
		g.slots = append(g.slots, s)
		if s.entry == nil {
			g.evicted++
		} else {
			g.log.cached.Add(s.weight())
		}
	}
}

// keepFirst forgets all slots but the first n.
func (g *Group) keepFirst(n int) {
	for i := max(n, g.evicted); i < len(g.slots); i++ {
		g.evict(&g.slots[i])
	}
	g.slots, g.evicted = g.slots[:n], min(g.evicted, n)
}

// Release says that entries up to index are unlikely to be read again. Later
// ones leave memory too, while the log's cache is over its bound.
func (g *Group) Release(index uint64) {
	durable := g.log.Durable()
	for ; g.evicted < len(g.slots); g.evicted++ {
		s := &g.slots[g.evicted]
		wanted := g.base.index+uint64(g.evicted) >= index && g.log.cached.Load() <= g.log.config.CacheBytes
		if wanted || s.at+Position(s.size) > durable {
			return
		}
		g.evict(s)
	}
}

func (g *Group) evict(s *slot) {
	s.entry = nil
	g.log.cached.Add(-s.weight())
}

// BytesAfter returns roughly the memory that the entries after index would take.
func (g *Group) BytesAfter(index uint64) int64 {
	index = max(index, g.base.index)
	if index >= g.last() {
		return 0
	}
	return g.totalWeight() - g.slots[index-g.base.index].before
}

// DistanceAfter returns how much all groups have written to the log from the entry after index on.
func (g *Group) DistanceAfter(index uint64) int64 {
	index = max(index, g.base.index)
	if index >= g.last() {
		return 0
	}
	return int64(g.log.End() - g.slots[index-g.base.index].at)
}

func (g *Group) totalWeight() int64 {
	if len(g.slots) == 0 {
		return 0
	}
	last := &g.slots[len(g.slots)-1]
	return last.before + last.weight()
}

func (g *Group) last() uint64 { return g.base.index + uint64(len(g.slots)) }

// Last returns the index and term of the last entry.
func (g *Group) Last() (index, term uint64) {
	if len(g.slots) == 0 {
		return g.base.index, g.base.term
	}
	return g.last(), g.slots[len(g.slots)-1].term
}

// Holds reports whether the log has the given entry, or starts right after it.
func (g *Group) Holds(index, term uint64) bool {
	t, err := g.Term(index)
	return err == nil && t == term
}

// HoldsDurably reports whether the log has the given entry on disk.
func (g *Group) HoldsDurably(index, term uint64) bool {
	if index <= g.base.index || !g.Holds(index, term) {
		return false
	}
	s := &g.slots[index-g.base.index-1]
	return s.at+Position(s.size) <= g.log.Durable()
}

// Continues reports whether the log has every committed entry after index. If not, a store that has
// applied only so much has lost something. A group whose entries are all truncated is replayed with
// nothing but its State, so the commit index must be on record before they are: see RecordCommit.
func (g *Group) Continues(index uint64) bool {
	return index >= g.base.index && max(index, g.last()) >= g.state.Commit
}

// RecordCommit writes a state, if its commit index is above the one on record.
func (g *Group) RecordCommit(state State) {
	if state.Commit > g.state.Commit {
		g.Append(state, nil)
	}
}

// FirstIndex is as in raft.Storage.
func (g *Group) FirstIndex() (uint64, error) { return g.base.index + 1, nil }

// LastIndex is as in raft.Storage.
func (g *Group) LastIndex() (uint64, error) { return g.last(), nil }

// Term is as in raft.Storage.
func (g *Group) Term(index uint64) (uint64, error) {
	switch {
	case index < g.base.index:
		return 0, raft.ErrCompacted
	case index == g.base.index:
		return g.base.term, nil
	case index > g.last():
		return 0, raft.ErrUnavailable
	}
	return g.slots[index-g.base.index-1].term, nil
}

// ConfChanges returns the membership changes among the entries from lo up to hi,
// and reads no others.
func (g *Group) ConfChanges(lo, hi uint64) (changes []*raftpb.Entry, err error) {
	for index := max(lo, g.base.index+1); index < min(hi, g.last()+1); index++ {
		if raftpb.EntryType(g.slots[index-g.base.index-1].kind) != raftpb.EntryConfChange {
			continue
		}
		change, err := g.Entries(index, index+1, 0)
		if err != nil {
			return nil, err
		}
		changes = append(changes, change...)
	}
	return changes, nil
}

// Entries is as in raft.Storage.
func (g *Group) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= g.base.index {
		return nil, raft.ErrCompacted
	}
	if hi > g.last()+1 {
		return nil, raft.ErrUnavailable
	}
	slots := g.slots[lo-g.base.index-1 : hi-g.base.index-1]
	for i := 1; i < len(slots); i++ {
		if uint64(slots[i].before+slots[i].weight()-slots[0].before) > maxBytes {
			slots = slots[:i]
		}
	}
	entries := make([]*raftpb.Entry, len(slots))
	for i := range slots {
		entries[i] = slots[i].entry
		if entries[i] != nil {
			continue
		}
		s := &slots[i]
		if s.at+Position(s.size) > g.log.Durable() {
			invariant.Violated("entry %d of group %d is neither in memory nor durable", lo+uint64(i), g.id)
		}
		data, err := g.log.segmentAt(s.at).read(s)
		if err != nil {
			return nil, err
		}
		entries[i] = &raftpb.Entry{Index: new(lo + uint64(i)), Term: new(s.term), Type: raftpb.EntryType(s.kind).Enum(), Data: data}
	}
	return entries, nil
}

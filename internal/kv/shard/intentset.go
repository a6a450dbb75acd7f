package shard

import (
	"hash/maphash"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
)

const (
	filterCounters = 1 << 10
	// maxFilteredKeys bounds the work of adding one intent to the filter.
	maxFilteredKeys = 64
)

var keySeed = maphash.MakeSeed()

func hashOf(key Span) uint64 { return maphash.Bytes(keySeed, key.Start) + uint64(key.Index) }

// An intentSet holds a leader's write intents. It never blocks: the leader does the waiting.
type intentSet struct {
	list []*intent // in the order in which they were latched

	// The intent filter counts the keys that the intents change, by hash. It tells most
	// point reads that they need not search the list.
	filter     [filterCounters]int32
	unfiltered int32 // intents with too many keys to count
}

func (s *intentSet) len() int { return len(s.list) }

func (s *intentSet) add(in *intent) {
	s.list = append(s.list, in)
	s.count(in, 1)
}

func (s *intentSet) remove(in *intent) {
	if i := slices.Index(s.list, in); i >= 0 {
		s.list = slices.Delete(s.list, i, i+1)
		s.count(in, -1)
	}
	if invariant.Enabled && len(s.list) == 0 && (s.unfiltered != 0 || s.filter != [filterCounters]int32{}) {
		invariant.Violated("the intent filter counts keys, but there is no intent")
	}
}

func (s *intentSet) count(in *intent, delta int32) {
	if in.changes.len() > maxFilteredKeys {
		s.unfiltered += delta
		return
	}
	for i := range in.changes.len() {
		s.filter[hashOf(in.changes.at(i))%filterCounters] += delta
	}
}

// mayChange reports whether an intent may change one of some whole keys. It has false
// positives, but no false negatives.
func (s *intentSet) mayChange(keys []Span) bool {
	return s.unfiltered > 0 || slices.ContainsFunc(keys, func(key Span) bool { return s.filter[hashOf(key)%filterCounters] > 0 })
}

// first returns the oldest intent that matches, or nil.
func (s *intentSet) first(match func(*intent) bool) *intent {
	if i := slices.IndexFunc(s.list, match); i >= 0 {
		return s.list[i]
	}
	return nil
}

// find returns the intent of an attempt, or nil.
func (s *intentSet) find(id ID) *intent {
	return s.first(func(in *intent) bool { return in.ID == id })
}

// matching returns the intents that match, in a slice that is the caller's.
func (s *intentSet) matching(match func(*intent) bool) (matched []*intent) {
	for _, in := range s.list {
		if match(in) {
			matched = append(matched, in)
		}
	}
	return matched
}

// lastProposed returns the last proposed intent that changes a row, or nil.
func (s *intentSet) lastProposed(row Span) *intent {
	for _, in := range slices.Backward(s.list) {
		if in.time != 0 && in.changes.overlaps(row) {
			return in
		}
	}
	return nil
}

// possibleDuplicate refuses a new intent if one of its noWaitValues is being written by
// an attempt whose outcome is still open. For any other attempt, the new intent need only
// wait until this shard has stored its versions.
func (s *intentSet) possibleDuplicate(shard base.ShardID, in *intent) *Refusal {
	if in.noWaitValues.len() == 0 {
		return nil
	}
	for _, other := range s.list {
		// It waits for a decided intent, but not for one that came later. A stream of writes of the
		// value would otherwise hold it for as long as the stream lasted.
		awaited := (other.isProposedOnePhase() || other.committed != 0) && !other.since.After(in.since)
		if awaited || !in.noWaitValues.intersects(other.changes) {
			continue
		}
		for i := range in.noWaitValues.len() {
			if value := in.noWaitValues.at(i); other.changes.overlaps(value) {
				return &Refusal{Reason: Duplicate, Key: Key{Shard: shard, Index: value.Index, Bytes: value.Start}}
			}
		}
	}
	return nil
}

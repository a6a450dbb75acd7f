package expr

import (
	"iter"

	"ledgerline/internal/value/datum"
)

// A state travels from a shard, or to disk and back, as one partial and any number of parts.
// A mergeable aggregate has only the partial. Any other has an empty one, and a part for each input that it keeps.

// AppendPartial appends the state's partial.
func (s *Accumulator) AppendPartial(dst []byte) []byte {
	if !s.aggregate.Mergeable() {
		s = s.aggregate.NewAccumulator()
	}
	return datum.AppendValues(dst, []datum.Datum{datum.NewInt(s.count), s.value})
}

// Merge takes in the partial at the start of some bytes, and returns what follows it.
func (s *Accumulator) Merge(partial []byte) (rest []byte, err error) {
	var state [2]datum.Datum
	if rest, err = datum.DecodeValues(partial, state[:]); err != nil {
		return nil, err
	}
	return rest, s.combine(state[0].Int(), state[1])
}

// Parts yields the state's parts with their keys. A part is valid until the next.
func (s *Accumulator) Parts() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var part []byte
		at := func(i int) []byte {
			if i < len(s.collected) { // count keeps only the keys
				in := &s.collected[i]
				part = append(datum.AppendValues(part[:0], in.args[:]), in.sortKey...)
			}
			return part
		}
		for key, i := range s.seen {
			if !yield(key, at(int(i))) {
				return
			}
		}
		for i := 0; i < len(s.collected) && !s.aggregate.Distinct; i++ {
			if !yield("", at(i)) {
				return
			}
		}
	}
}

// MergePart takes in a part. A state that is made of parts takes no rows, and must get the parts in the order of
// their keys, and otherwise in the order in which they were yielded. So it remembers only the last key.
func (s *Accumulator) MergePart(key, part []byte) error {
	a := s.aggregate
	if a.Distinct {
		if _, seen := s.seen[string(key)]; seen {
			return nil
		}
		clear(s.seen)
		s.remember(key)
	}
	if len(part) == 0 {
		return s.reduce(datum.Null)
	}
	var in input
	sortKey, err := datum.DecodeValues(part, in.args[:])
	switch {
	case err != nil:
		return err
	case !a.collects():
		return s.reduce(in.args[0])
	}
	s.keep(in.args, sortKey)
	return nil
}

// ListBytes returns how much of the state has to be in memory at once to make its result.
func (s *Accumulator) ListBytes() int {
	if s.aggregate.collects() {
		return s.heldBytes
	}
	return 0
}

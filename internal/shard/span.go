package shard

import (
	"bytes"
	"slices"
	"sort"

	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// A Span is a run of one index's keys: those in [Start, End), where an empty
// End is open, or with Prefix those that begin with Start. No key is a prefix
// of another, so a single key is a prefix span too.
type Span struct {
	Index      store.IndexID
	Prefix     bool
	Start, End []byte
}

// Wire implements wire.Message.
func (s *Span) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	c.Bool(&s.Prefix)
	c.Bytes(&s.Start)
	c.Bytes(&s.End)
}

// Under returns the span of the keys that begin with prefix.
func Under(index store.IndexID, prefix []byte) Span {
	return Span{Index: index, Prefix: true, Start: prefix}
}

// precedes reports whether every key of s sorts before every key of other.
func (s Span) precedes(other Span) bool {
	switch {
	case s.Index != other.Index:
		return s.Index < other.Index
	case s.Prefix:
		return bytes.Compare(s.Start, other.Start) < 0 && !bytes.HasPrefix(other.Start, s.Start)
	default:
		return len(s.End) > 0 && bytes.Compare(s.End, other.Start) <= 0
	}
}

// limit returns the span's exclusive upper bound, or nil if it has none.
func (s Span) limit() []byte {
	if !s.Prefix {
		if len(s.End) == 0 {
			return nil
		}
		return s.End
	}
	for i, b := range slices.Backward(s.Start) {
		if b != 0xff {
			return append(s.Start[:i:i], b+1)
		}
	}
	return nil
}

// A spanList is sorted, and its spans are equal or disjoint.
type spanList []Span

// from returns the list without the spans that precede s.
func (l spanList) from(s Span) spanList {
	return l[sort.Search(len(l), func(i int) bool { return !l[i].precedes(s) }):]
}

func (l spanList) overlaps(s Span) bool {
	l = l.from(s)
	return len(l) > 0 && !s.precedes(l[0])
}

func (l spanList) overlapsAny(spans []Span) bool { return slices.ContainsFunc(spans, l.overlaps) }

// intersects lets each list in turn skip to the other's head. A small write
// beside a large COPY, or two COPYs of different ranges, take a few searches.
func (l spanList) intersects(other spanList) bool {
	for len(l) > 0 && len(other) > 0 {
		if l = l.from(other[0]); len(l) > 0 && !other[0].precedes(l[0]) {
			return true
		}
		l, other = other, l
	}
	return false
}

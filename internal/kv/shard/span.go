package shard

import (
	"bytes"
	"slices"
	"sort"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A Span is a range of one index's keys: those in [Start, End), where an empty
// End is open, or with Prefix those that begin with Start. No key is a prefix
// of another, so a single key is a prefix span too.
type Span struct {
	Index      base.IndexID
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

// PrefixSpan returns the span of the keys that begin with prefix.
func PrefixSpan(index base.IndexID, prefix []byte) Span {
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

// Contains reports whether a key of the span's index lies in it.
func (s Span) Contains(key []byte) bool {
	limit := s.Limit()
	return bytes.Compare(s.Start, key) <= 0 && (limit == nil || bytes.Compare(key, limit) < 0)
}

// scanNewest returns a cursor over the newest version of each key in the span.
func (s Span) scanNewest(reader *store.Reader) *store.Cursor { return s.Scan(reader, store.Newest) }

// Scan returns a cursor over the span as of a timestamp.
func (s Span) Scan(reader *store.Reader, at base.Timestamp) *store.Cursor {
	return reader.Scan(s.Index, s.Start, s.Limit(), at, false)
}

// Limit returns the span's exclusive upper bound, or nil if it has none.
func (s Span) Limit() []byte {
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

// A prefixList is a sorted list of prefix spans, which are equal or disjoint.
// They lie in one byte string, so even a long one costs Go's garbage collector nothing.
type prefixList struct {
	bytes    []byte
	prefixes []prefix
}

type prefix struct {
	index      base.IndexID
	start, end uint32
}

// add appends the span whose prefix is the given part of the list's bytes.
func (l *prefixList) add(index base.IndexID, start, length int) {
	l.prefixes = append(l.prefixes, prefix{index, uint32(start), uint32(start + length)})
}

func (l prefixList) len() int { return len(l.prefixes) }

func (l prefixList) at(i int) Span {
	p := l.prefixes[i]
	return PrefixSpan(p.index, l.bytes[p.start:p.end:p.end])
}

// from returns the list without the spans that precede s.
func (l prefixList) from(s Span) prefixList {
	l.prefixes = l.prefixes[sort.Search(l.len(), func(i int) bool { return !l.at(i).precedes(s) }):]
	return l
}

// skipTo is from, but quicker the fewer spans there are to skip.
func (l prefixList) skipTo(s Span) prefixList {
	for step := 1; step <= l.len(); step *= 2 {
		if !l.at(step - 1).precedes(s) {
			near := prefixList{l.bytes, l.prefixes[:step-1]}
			l.prefixes = l.prefixes[step-1-near.from(s).len():]
			return l
		}
		l.prefixes = l.prefixes[step:]
	}
	return l.from(s)
}

func (l prefixList) overlaps(s Span) bool {
	l = l.from(s)
	return l.len() > 0 && !s.precedes(l.at(0))
}

func (l prefixList) overlapsAny(spans []Span) bool { return slices.ContainsFunc(spans, l.overlaps) }

// intersects lets each list in turn skip to the other's head. A small write
// beside a large COPY, or two COPYs of different ranges, take a few searches.
func (l prefixList) intersects(other prefixList) bool {
	for l.len() > 0 && other.len() > 0 {
		head := other.at(0)
		l = l.skipTo(head)
		if l.len() > 0 && !head.precedes(l.at(0)) {
			return true
		}
		l, other = other, l
	}
	return false
}

// cutIndex returns a span from the list's first key to the last of the same
// index, and the list of the later indexes.
func (l prefixList) cutIndex() (Span, prefixList) {
	first := l.at(0)
	rest := l.from(Span{Index: first.Index + 1})
	return Span{Index: first.Index, Start: first.Start, End: l.at(l.len() - rest.len() - 1).Limit()}, rest
}

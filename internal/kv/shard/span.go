package shard

import (
	"encoding/binary"
	"slices"
	"sort"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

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

func (l prefixList) at(i int) shardapi.Span {
	p := l.prefixes[i]
	return shardapi.PrefixSpan(p.index, l.bytes[p.start:p.end:p.end])
}

// from returns the list without the spans that precede s.
func (l prefixList) from(s shardapi.Span) prefixList {
	l.prefixes = l.prefixes[sort.Search(l.len(), func(i int) bool { return !l.at(i).Precedes(s) }):]
	return l
}

// skipTo is from, but quicker the fewer spans there are to skip.
func (l prefixList) skipTo(s shardapi.Span) prefixList {
	for step := 1; step <= l.len(); step *= 2 {
		if !l.at(step - 1).Precedes(s) {
			near := prefixList{l.bytes, l.prefixes[:step-1]}
			l.prefixes = l.prefixes[step-1-near.from(s).len():]
			return l
		}
		l.prefixes = l.prefixes[step:]
	}
	return l.from(s)
}

func (l prefixList) overlaps(s shardapi.Span) bool {
	l = l.from(s)
	return l.len() > 0 && !s.Precedes(l.at(0))
}

func (l prefixList) overlapsAny(spans []shardapi.Span) bool {
	return slices.ContainsFunc(spans, l.overlaps)
}

// intersects lets each list in turn skip to the other's head. A small write
// beside a large COPY, or two COPYs of different ranges, take a few searches.
func (l prefixList) intersects(other prefixList) bool {
	for l.len() > 0 && other.len() > 0 {
		head := other.at(0)
		l = l.skipTo(head)
		if l.len() > 0 && !head.Precedes(l.at(0)) {
			return true
		}
		l, other = other, l
	}
	return false
}

// cutIndex returns a span from the list's first key to the last of the same
// index, and the list of the later indexes.
func (l prefixList) cutIndex() (shardapi.Span, prefixList) {
	first := l.at(0)
	rest := l.from(shardapi.Span{Index: first.Index + 1})
	return shardapi.Span{Index: first.Index, Start: first.Start, End: l.at(l.len() - rest.len() - 1).Limit()}, rest
}

// headOf returns the first eight bytes of a key, padded with zeros. No later key has a lesser head.
func headOf(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

// scanNewest returns a cursor over the newest version of each key in the span.
func scanNewest(s shardapi.Span, reader *store.Reader) *store.Cursor {
	return s.Scan(reader, store.Newest)
}

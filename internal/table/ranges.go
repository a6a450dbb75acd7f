package table

import (
	"bytes"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
)

// A Range is a part of an index: equality on its leading columns, and then
// bounds on the next. The zero Range is the whole index.
type Range struct {
	Equal []datum.Datum // a NULL stands for IS NULL

	// Low and High are in the order of values, whatever the column's
	// direction. Either of them, like NotNull, leaves out the column's NULLs.
	Low, High Bound
	NotNull   bool
}

// A Bound is one end of a Range. Several values make a row comparison, over
// columns of one direction. That may let in rows with NULLs in later columns.
type Bound struct {
	Values    []datum.Datum // none if the end is open
	Exclusive bool
}

// A span is a Range in bytes, with the shards that can hold its keys.
type span struct {
	start, end []byte         // end is exclusive, and nil if open
	shards     []base.ShardID // nil for all
}

// Every value's key begins with a byte in this range. A NULL's lies outside.
const (
	firstValueByte = 0x01
	pastValueByte  = 0xFF
)

// spans returns the spans of the ranges: sorted, disjoint and not empty.
func (db *DB) spans(index *codec.Index, ranges []Range) []span {
	spans := make([]span, 0, len(ranges))
	for i := range ranges {
		r := &ranges[i]
		prefix := slices.Clip(appendFields(nil, index, 0, r.Equal))
		start, end := r.bounds(index, prefix)
		if end != nil && bytes.Compare(start, end) >= 0 {
			continue
		}
		if index.Ranged() && len(r.Equal) == 0 {
			spans = append(spans, span{start, end, db.routeSpan(index, start, end)})
		} else if shards, all := db.route(index, r, prefix); all || len(shards) > 0 {
			spans = append(spans, span{start, end, shards})
		}
	}
	if len(spans) < 2 {
		return spans
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.start, b.start) })
	merged := spans[:1]
	for _, next := range spans[1:] {
		if last := &merged[len(merged)-1]; last.end == nil || bytes.Compare(next.start, last.end) < 0 {
			last.absorb(next)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// absorb widens a span to take in one that starts inside it.
func (s *span) absorb(next span) {
	if s.end != nil && (next.end == nil || bytes.Compare(next.end, s.end) > 0) {
		s.end = next.end
	}
	if s.shards == nil || next.shards == nil {
		s.shards = nil
		return
	}
	s.shards = distinctShards(append(s.shards, next.shards...))
}

// bounds returns the keys between which the range lies. prefix encodes Equal.
func (r *Range) bounds(index *codec.Index, prefix []byte) (start, end []byte) {
	if !r.NotNull && len(r.Low.Values) == 0 && len(r.High.Values) == 0 {
		return prefix, successor(prefix)
	}
	position := len(r.Equal)
	first, last := r.Low, r.High
	if index.Fields[position].Order.Desc {
		first, last = last, first
	}
	if len(first.Values) == 0 {
		start = append(prefix, firstValueByte)
	} else {
		start = appendFields(prefix, index, position, first.Values)
		if first.Exclusive {
			start = successor(start)
		}
	}
	if len(last.Values) == 0 {
		end = append(prefix, pastValueByte)
	} else {
		end = appendFields(prefix, index, position, last.Values)
		if !last.Exclusive {
			end = successor(end)
		}
	}
	return start, end
}

// maxEnumeration bounds how many values of an integer range are hashed in the
// hope of asking fewer shards.
const maxEnumeration = 1024

// route returns the shards that can hold a range's keys, or that all can.
func (db *DB) route(index *codec.Index, r *Range, prefix []byte) (shards []base.ShardID, all bool) {
	position := len(r.Equal)
	if position >= index.RoutingFields() {
		shards, routed := db.appendShards(nil, index, prefix)
		return distinctShards(shards), !routed
	}
	field := index.Fields[position]
	if position+1 < index.RoutingFields() || !field.Expr.Type.IsInteger() || len(r.Low.Values) == 0 || len(r.High.Values) == 0 {
		return nil, true
	}
	low, high := r.Low.Values[0].Int(), r.High.Values[0].Int()
	width := uint64(high) - uint64(low)
	if width >= maxEnumeration {
		return nil, true
	}
	var scratch []byte
	for offset := range int64(width) + 1 {
		if offset == 0 && r.Low.excludesFirst() || low+offset == high && r.High.excludesFirst() {
			continue
		}
		scratch = datum.AppendKey(append(scratch[:0], prefix...), datum.NewInt(low+offset), field.Order)
		var routed bool
		shards, routed = db.appendShards(shards, index, scratch)
		if !routed {
			return nil, true
		}
	}
	return distinctShards(shards), false
}

// appendShards appends the shards of the keys that begin with a routing value. It
// returns nil and false for IS NULL: those entries are routed by the primary key.
func (db *DB) appendShards(shards []base.ShardID, index *codec.Index, prefix []byte) (_ []base.ShardID, routed bool) {
	hashes, err := index.AppendHashes(make([]uint64, 0, 1), prefix)
	if err != nil {
		return nil, false
	}
	for _, hash := range hashes {
		shards = append(shards, db.txns.ShardOf(hash))
	}
	return shards, true
}

// excludesFirst reports whether no key with the bound's first value is in range.
func (b Bound) excludesFirst() bool { return b.Exclusive && len(b.Values) == 1 }

func distinctShards(shards []base.ShardID) []base.ShardID {
	slices.Sort(shards)
	return slices.Compact(shards)
}

// appendFields appends values as the fields of a key, from the given position.
func appendFields(dst []byte, index *codec.Index, position int, values []datum.Datum) []byte {
	for i, value := range values {
		dst = datum.AppendKey(dst, value, index.Fields[position+i].Order)
	}
	return dst
}

// successor returns the first key above all that begin with prefix, or nil if
// there is none.
func successor(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xFF {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

// precedes reports whether a scan meets key a before key b.
func precedes(a, b []byte, reverse bool) bool {
	if reverse {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

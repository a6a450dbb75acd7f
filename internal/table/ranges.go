package table

import (
	"bytes"
	"cmp"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/hashspace"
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
	keys       []hashedKey    // if not nil, all that it can have, in order
}

type hashedKey struct {
	bytes []byte
	hash  uint64
}

// keysIn appends those of a span's keys that have some hashes.
func (s *span) keysIn(dst [][]byte, hashes hashspace.Range) [][]byte {
	for _, key := range s.keys {
		if hashes.Contains(key.hash) {
			dst = append(dst, key.bytes)
		}
	}
	return dst
}

// Every value's key begins with a byte in this range. A NULL's lies outside.
const (
	firstValueByte = 0x01
	pastValueByte  = 0xFF
)

const fieldBytes = 10 // enough for an integer

// spans returns the spans of the ranges: sorted, disjoint and not empty.
func (db *DB) spans(index *codec.Index, ranges []Range) []span {
	spans := make([]span, 0, len(ranges))
	for i := range ranges {
		r := &ranges[i]
		prefix := slices.Clip(appendFields(slices.Grow([]byte(nil), fieldBytes*len(r.Equal)), index, 0, r.Equal))
		start, end := r.bounds(index, prefix)
		if end != nil && bytes.Compare(start, end) >= 0 {
			continue
		}
		if index.Ranged() && len(r.Equal) == 0 {
			spans = append(spans, span{start: start, end: end, shards: db.routeSpan(index, start, end)})
		} else if s := (span{start: start, end: end}); db.route(&s, index, r, prefix) {
			spans = append(spans, s)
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
	s.keys = nil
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

// maxListedKeys bounds the keys that a shard is sent of a span, on average. It would read more of them sooner in the store.
const maxListedKeys = 32

// maxListedPrefix bounds the bytes that each of those repeats.
const maxListedPrefix = 64

// route sets the shards of a range's span, and its keys if they are few. It reports false if it can have none.
func (db *DB) route(s *span, index *codec.Index, r *Range, prefix []byte) bool {
	position := len(r.Equal)
	routed := position >= index.RoutingFields()
	if routed {
		s.shards, _ = db.appendShards(nil, index, prefix)
		s.shards = distinctShards(s.shards)
	}
	low, count, ok := r.integers(index)
	lists := ok && index.Primary && !index.Ranged() && position+1 == len(index.Keys) && len(prefix) <= maxListedPrefix &&
		count <= maxListedKeys*cmp.Or(len(s.shards), db.Shards())
	if !lists && (!ok || position+1 != index.RoutingFields()) {
		return true
	}
	if lists {
		s.keys = make([]hashedKey, 0, count)
	}
	key := make([]byte, 0, max(cap(s.keys), 1)*(len(prefix)+fieldBytes))
	s.shards = slices.Grow(s.shards[:0], count)
	for offset := range int64(count) {
		key = datum.AppendKey(append(key[:0], prefix...), datum.NewInt(low+offset), index.Fields[position].Order)
		if !lists {
			s.shards, routed = db.appendShards(s.shards, index, key)
			if !routed {
				return true
			}
			continue
		}
		hash, err := index.Hash(key)
		if err != nil { // the prefix has a NULL
			s.shards, s.keys = nil, nil
			return true
		}
		s.shards, s.keys = append(s.shards, db.txns.ShardOf(hash)), append(s.keys, hashedKey{slices.Clip(key), hash})
		key = key[len(key):]
	}
	if index.Fields[position].Order.Desc {
		slices.Reverse(s.keys)
	}
	s.shards = distinctShards(s.shards)
	return count > 0
}

// integers returns the values that a range allows after its Equal ones, if they are a few integers.
func (r *Range) integers(index *codec.Index) (low int64, count int, ok bool) {
	if len(r.Low.Values) == 0 || len(r.High.Values) == 0 || !index.Fields[len(r.Equal)].Expr.Type.IsInteger() {
		return 0, 0, false
	}
	low = r.Low.Values[0].Int()
	width := uint64(r.High.Values[0].Int()) - uint64(low)
	if width >= maxEnumeration {
		return 0, 0, false
	}
	count = int(width) + 1
	if r.Low.excludesFirst() {
		low, count = low+1, count-1
	}
	if r.High.excludesFirst() {
		count--
	}
	return low, max(count, 0), true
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

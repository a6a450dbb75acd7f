// Package hashspace says which shard owns which hashes.
//
// A cluster begins with shards that own equal ranges of the 64-bit hashes, in the order of their
// IDs. A split retires one shard, the parent, and divides its range among new shards with new IDs,
// its children. A shard is live from the split that made it until its own.
//
// Invariants:
//
//  1. A shard's range never changes, and its ID is never reused. So a request needs no epoch: one
//     that was routed by a stale Layout goes to a retired shard, which serves nothing.
//  2. The ranges of the live shards tile the hash space.
package hashspace

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// A Range is the hashes from First to Last, both included.
type Range struct{ First, Last uint64 }

// Part returns the ith of n equal ranges that tile the hash space.
func Part(i, n int) Range {
	start := func(i int) uint64 {
		if i == n {
			return 0
		}
		quotient, remainder := bits.Div64(uint64(i), 0, uint64(n))
		return quotient + min(remainder, 1)
	}
	return Range{start(i), start(i+1) - 1}
}

// Contains reports whether a hash lies in the range.
func (r Range) Contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// Share returns the fraction of all hashes that the range has.
func (r Range) Share() float64 { return float64(r.Last-r.First) / math.MaxUint64 }

// Cuts returns the first hashes of all but the first of n equal pieces of the range.
func (r Range) Cuts(n int) []uint64 {
	cuts := make([]uint64, n-1)
	for i := range cuts {
		high, low := bits.Mul64(r.Last-r.First, uint64(i+1))
		offset, _ := bits.Div64(high, low, uint64(n))
		cuts[i] = r.First + offset + 1
	}
	return cuts
}

// A Split divides a parent's range among children with consecutive IDs.
type Split struct {
	Parent, FirstChild base.ShardID
	Cuts               []uint64 // the first hash of each child but the first, ascending
	// SealedAt is at or above every timestamp at which the parent has read or committed. It is set
	// once the children have taken over.
	SealedAt base.Timestamp
}

// Wire implements wire.Message.
func (s *Split) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Parent)
	wire.Uint(c, &s.FirstChild)
	wire.Slice(c, &s.Cuts, wire.Uint[uint64])
	wire.Int(c, &s.SealedAt)
}

// Children returns the split's new shards, in the order of their ranges.
func (s *Split) Children() []base.ShardID {
	children := make([]base.ShardID, len(s.Cuts)+1)
	for i := range children {
		children[i] = s.FirstChild + base.ShardID(i)
	}
	return children
}

// ChildOf returns the child that owns one of the parent's hashes.
func (s *Split) ChildOf(hash uint64) base.ShardID {
	i, found := slices.BinarySearch(s.Cuts, hash)
	if found {
		i++
	}
	return s.FirstChild + base.ShardID(i)
}

// A Layout is the shards after some splits. It is immutable.
type Layout struct {
	founded  int
	splits   []Split // each after the one that made its parent
	byParent map[base.ShardID]*Split
	ranges   map[base.ShardID]Range // of the children
	live     []base.ShardID
}

// Even returns the layout of a cluster that was founded with so many shards.
func Even(shards int) *Layout { return (&Layout{founded: shards}).With() }

// With returns the layout after some more splits, each of a shard that is live by then.
func (l *Layout) With(splits ...Split) *Layout {
	next := &Layout{
		founded: l.founded, splits: slices.Concat(l.splits, splits),
		byParent: map[base.ShardID]*Split{}, ranges: map[base.ShardID]Range{},
	}
	for id := range base.ShardID(l.founded) {
		next.live = append(next.live, id)
	}
	for i := range next.splits {
		s := &next.splits[i]
		rest, children := next.Range(s.Parent), s.Children()
		for j, cut := range s.Cuts {
			next.ranges[children[j]], rest.First = Range{rest.First, cut - 1}, cut
		}
		next.ranges[children[len(s.Cuts)]], next.byParent[s.Parent] = rest, s
		next.live = append(next.live, children...)
	}
	next.live = slices.DeleteFunc(next.live, next.IsRetired)
	slices.Sort(next.live)
	return next
}

// Wire implements wire.Message.
func (l *Layout) Wire(c *wire.Codec) {
	founded := uint16(l.founded)
	wire.Uint(c, &founded)
	wire.Messages(c, &l.splits)
	if !c.Decoding() {
		return
	}
	l.founded = int(founded)
	if l.founded == 0 || slices.ContainsFunc(l.splits, func(s Split) bool { return s.FirstChild <= s.Parent }) {
		c.Fail()
		return
	}
	*l = *l.With()
}

// Founded returns how many shards the cluster began with. Any shard with a higher ID is a child.
func (l *Layout) Founded() int { return l.founded }

// Splits returns how many splits there have been. Of two layouts, the later has more.
func (l *Layout) Splits() int { return len(l.splits) }

// Live returns the live shards in the order of their IDs. The caller must not change them.
func (l *Layout) Live() []base.ShardID { return l.live }

// IDBound returns a number above the ID of every shard that is or was live.
func (l *Layout) IDBound() int { return int(l.live[len(l.live)-1]) + 1 }

// SplitOf returns the split that retired a shard, or nil if none has.
func (l *Layout) SplitOf(shard base.ShardID) *Split {
	if len(l.splits) == 0 {
		return nil
	}
	return l.byParent[shard]
}

// IsRetired reports whether a shard has been split.
func (l *Layout) IsRetired(shard base.ShardID) bool { return l.SplitOf(shard) != nil }

// ShardOf returns the live shard that owns a hash.
func (l *Layout) ShardOf(hash uint64) base.ShardID {
	shard := base.ShardOf(hash, l.founded)
	for s := l.SplitOf(shard); s != nil; s = l.SplitOf(shard) {
		shard = s.ChildOf(hash)
	}
	return shard
}

// Range returns the hashes of a shard that is or was live.
func (l *Layout) Range(shard base.ShardID) Range {
	if int(shard) < l.founded {
		return Part(int(shard), l.founded)
	}
	return l.ranges[shard]
}

// Compare orders shards by their ranges. A split does not change that order, as it does that of the IDs.
func (l *Layout) Compare(a, b base.ShardID) int {
	if len(l.splits) == 0 {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(l.Range(a).First, l.Range(b).First)
}

// Current returns the live shards that own the hashes of some shards, each once. If none of those is
// retired, it returns its argument.
func (l *Layout) Current(shards []base.ShardID) []base.ShardID {
	if !slices.ContainsFunc(shards, l.IsRetired) {
		return shards
	}
	var current []base.ShardID
	for _, shard := range shards {
		if s := l.SplitOf(shard); s != nil {
			current = append(current, l.Current(s.Children())...)
		} else {
			current = append(current, shard)
		}
	}
	slices.Sort(current)
	return slices.Compact(current)
}

// Overlapping returns the live shards that own any hash of a range.
func (l *Layout) Overlapping(r Range) []base.ShardID {
	return slices.DeleteFunc(slices.Clone(l.live), func(shard base.ShardID) bool {
		own := l.Range(shard)
		return own.Last < r.First || own.First > r.Last
	})
}

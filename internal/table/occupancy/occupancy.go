// Package occupancy says which buckets of an index that is routed by range may have entries.
//
// A key's bucket tells where it is, but not where the greatest key is, nor that a range is empty. Without
// more, a scan for the latest ten would have to ask every shard. So each such index has one small record, an ordinary
// MVCC key beside its gate. A writer adds a bucket to that, in a transaction of its own, before it commits the bucket's first entry.
// It adds the next few buckets too, so a rising key pays for this once in thousands of rows.
//
// Invariants:
//
//  1. At any snapshot at which an index may be read, its record covers the buckets of all its entries. A
//     writer's commit begins after the record's has been acknowledged or read, so it has the later timestamp.
//     The job that builds an index covers the entries that no writer made, before it publishes the index.
//  2. A record only grows. So a node may keep a copy, and trust it for the buckets that it covers.
//  3. A record has at most maxRuns runs. Beyond that, it also covers the smallest gaps.
package occupancy

import (
	"cmp"
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/table/codec"
)

const maxRuns = 64

// A Run is the buckets from First to Last.
type Run struct{ First, Last codec.Bucket }

// Widen returns a run with so many more buckets at each end. It adds no NULLs, and nothing to them.
func (r Run) Widen(margin codec.Bucket) Run {
	if !r.First.IsNull() {
		r.First = max(r.First-margin, codec.MinBucket)
	}
	if !r.Last.IsNull() {
		r.Last = min(r.Last+margin, codec.MaxBucket)
	}
	return r
}

// A Set is a list of runs, in order, with gaps between them. It is immutable.
type Set []Run

// Wire implements wire.Message. It belongs to format version 3.
func (s *Set) Wire(c *wire.Codec) {
	wire.Slice(c, (*[]Run)(s), func(c *wire.Codec, r *Run) {
		wire.Int(c, &r.First)
		wire.Int(c, &r.Last)
	})
}

// Len returns the number of buckets in the set.
func (s Set) Len() (buckets codec.Bucket) {
	for _, r := range s {
		buckets += r.Last - r.First + 1
	}
	return buckets
}

// from returns the runs that end at or after a bucket.
func (s Set) from(b codec.Bucket) Set {
	i, _ := slices.BinarySearchFunc(s, b, func(r Run, b codec.Bucket) int { return cmp.Compare(r.Last, b) })
	return s[i:]
}

// Covers reports whether the set has all of some runs.
func (s Set) Covers(runs ...Run) bool {
	return !slices.ContainsFunc(runs, func(r Run) bool {
		rest := s.from(r.Last)
		return len(rest) == 0 || rest[0].First > r.First
	})
}

// Within returns the part of the set that lies in a run.
func (s Set) Within(bounds Run) (part Set) {
	for _, r := range s.from(bounds.First) {
		r = Run{max(r.First, bounds.First), min(r.Last, bounds.Last)}
		if r.First <= r.Last {
			part = append(part, r)
		}
	}
	return part
}

// Gaps returns the buckets that are not in the set.
func (s Set) Gaps() (gaps Set) {
	next := codec.MinBucket - 1
	for _, r := range append(slices.Clip(s), Run{codec.MaxBucket + 2, codec.MaxBucket + 2}) {
		if next < r.First {
			gaps = append(gaps, Run{next, r.First - 1})
		}
		next = r.Last + 1
	}
	return gaps
}

// With returns a set that covers s and some runs, which may be in any order.
func (s Set) With(runs ...Run) Set {
	all := slices.Concat(s, runs)
	slices.SortFunc(all, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	all = all.closeGaps(0)
	if len(all) <= maxRuns {
		return all
	}
	gaps := make([]codec.Bucket, len(all)-1)
	for i := range gaps {
		gaps[i] = all[i+1].First - all[i].Last - 1
	}
	slices.Sort(gaps)
	return slices.Clone(all.closeGaps(gaps[len(all)-maxRuns-1]))
}

// closeGaps joins, in place, the sorted runs that have at most so many buckets between them.
func (s Set) closeGaps(widest codec.Bucket) Set {
	joined := s[:0]
	for _, r := range s {
		if last := len(joined) - 1; last >= 0 && r.First-joined[last].Last-1 <= widest {
			joined[last].Last = max(joined[last].Last, r.Last)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

package table

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/occupancy"
)

// This file scans an index that is routed by range (codec/bucket.go). It cuts a span into windows, in the order of the
// scan. A window is a part of the span, with only the shards of those of its buckets that may have entries.

// MaxWindowShards is how many shards such a scan asks at first, if it has a limit. One of them has the occupancy record.
const MaxWindowShards = 16

// windowShards bounds the shards of each window of a scan with a limit. A scan that goes on after them is long, or
// is crossing buckets that are empty, so the rest of its span is one window.
var windowShards = [...]int{MaxWindowShards - 1, MaxWindowShards - 1, 4 * MaxWindowShards}

// maxWindowBuckets bounds the buckets whose shards are listed.
const maxWindowBuckets = 1024

// A windower cuts the spans of one scan.
type windower struct {
	statement *Statement
	index     *codec.Index
	reverse   bool
	limited   bool

	windows  int           // so far
	occupied occupancy.Set // at the snapshot, once it has been read
	read     bool
}

// newWindower returns nil if a scan has nothing to gain. With so few shards, a round trip for the record costs more than asking
// all of them does. A build with invariants cuts windows anyway, since most tests have few shards.
func (s *Statement) newWindower(p path) *windower {
	if !p.index.Ranged() || s.onlyHashes != nil || s.txn.db.Shards() <= MaxWindowShards && !invariant.Enabled {
		return nil
	}
	if s.schema.Predates(p.index.Index) { // its record may lack buckets
		return nil
	}
	return &windower{statement: s, index: p.index, reverse: p.Reverse, limited: p.Limit > 0}
}

// maxShards returns how many shards the next window may have, or 0 for any number.
func (w *windower) maxShards() int {
	shards := w.statement.txn.db.Shards()
	switch {
	case !w.limited || w.windows >= len(windowShards):
		return 0
	case shards <= MaxWindowShards:
		return max(shards/2, 1)
	}
	return windowShards[w.windows]
}

// cut removes the first window from a span. It reports whether anything is left.
func (w *windower) cut(ctx context.Context, rest *span) (window span, more bool, err error) {
	maxShards := w.maxShards()
	if rest.shards != nil && (maxShards == 0 || len(rest.shards) <= maxShards) {
		return *rest, false, nil
	}
	runs, err := w.runsOf(ctx, *rest, maxShards > 0)
	if err != nil {
		return span{}, false, err
	}
	w.windows++
	shards, next, more := w.statement.txn.db.listShards(w.index, runs, w.reverse, maxShards)
	if more && (maxShards == 0 || len(shards) == 0) {
		return *rest, false, nil
	}
	window = span{start: rest.start, end: rest.end, shards: shards}
	if more && w.reverse {
		window.start = w.index.AppendBucketStart(nil, next+1)
		rest.end = window.start
	} else if more {
		window.end = w.index.AppendBucketStart(nil, next)
		rest.start = window.end
	}
	if w.read && w.statement.txn.isolation == txn.Serializable {
		w.noteGaps(window)
	}
	return window, more && (rest.end == nil || bytes.Compare(rest.start, rest.end) < 0), nil
}

// noteGaps makes the commit look for new entries in the parts of a window that the record says are empty.
func (w *windower) noteGaps(window span) {
	first, last := w.index.BucketsBetween(window.start, window.end)
	for _, gap := range w.occupied.Gaps().Within(occupancy.Run{First: first, Last: last}) {
		part := spanOf(w.index, gap)
		if gap.First == first {
			part.start = window.start
		}
		if gap.Last == last {
			part.end = window.end
		}
		w.statement.txn.kv.AssumeEmpty(shardapi.Span{Index: w.index.ID, Start: part.start, End: part.end})
	}
}

// spanOf returns the keys of some buckets, on all shards.
func spanOf(index *codec.Index, run occupancy.Run) span {
	s := span{start: index.AppendBucketStart(nil, run.First)}
	if run.Last <= codec.MaxBucket {
		s.end = index.AppendBucketStart(nil, run.Last+1)
	}
	return s
}

// runsOf returns the buckets of a span that may have entries. A scan that starts among buckets which the node
// knows to be occupied, as the next page of a list does, needs no record for its first window. It takes all to be occupied.
func (w *windower) runsOf(ctx context.Context, s span, bounded bool) (_ occupancy.Set, err error) {
	first, last := w.index.BucketsBetween(s.start, s.end)
	all, start := occupancy.Run{First: first, Last: last}, first
	if w.reverse {
		start = last
	}
	if !w.read {
		record := w.statement.txn.db.occupancy(w.index.ID)
		if bounded && w.windows == 0 && !start.IsNull() && record.Known().Covers(occupancy.Run{First: start, Last: start}) {
			return occupancy.Set{all}, nil
		}
		if err := w.statement.work.add(Work{Calls: 1, Fetches: 1, Shards: 1}); err != nil {
			return nil, err
		}
		if err := w.statement.reads().SettleSnapshot(ctx); err != nil {
			return nil, err
		}
		if w.occupied, err = record.Read(ctx, w.statement.snapshot); err != nil {
			return nil, err
		}
		if err := w.statement.ConfirmIndexes(ctx); err != nil {
			return nil, err
		}
		w.read = true
	}
	return w.occupied.Within(all), nil
}

// listShards returns the shards of some buckets, taken in the order of a scan. It stops at the first bucket that has NULLs,
// or that would take a list which is not empty past maxShards, and then returns that bucket too. With a maxShards of 0 it lists all or gives up.
func (db *DB) listShards(index *codec.Index, runs occupancy.Set, reverse bool, maxShards int) (shards []base.ShardID, next codec.Bucket, more bool) {
	order, step := slices.All(runs), codec.Bucket(1)
	if reverse {
		order, step = slices.Backward(runs), -1
	}
	if maxShards == 0 && runs.Len() >= min(maxWindowBuckets, codec.Bucket(db.Shards())) {
		return nil, 0, true
	}
	shards = make([]base.ShardID, 0, MaxWindowShards)
	hashes, listed := make([]uint64, 0, codec.BucketSlots), 0
	for _, run := range order {
		if reverse {
			run.First, run.Last = run.Last, run.First
		}
		for b := run.First; b != run.Last+step; b += step {
			if b.IsNull() || listed == maxWindowBuckets {
				return shards, b, true
			}
			before := len(shards)
			for _, hash := range index.AppendBucketHashes(hashes, b) {
				// A bucket's slots are mostly those of the one before, so the search is from the end.
				if shard := db.txns.ShardOf(hash); !containsFromEnd(shards, shard) {
					shards = append(shards, shard)
				}
			}
			if maxShards > 0 && before > 0 && len(shards) > maxShards {
				return shards[:before], b, true
			}
			listed++
		}
	}
	return shards, 0, false
}

func containsFromEnd(shards []base.ShardID, wanted base.ShardID) bool {
	for _, shard := range slices.Backward(shards) {
		if shard == wanted {
			return true
		}
	}
	return false
}

// routeSpan returns the shards of all the buckets of a span, or nil if those are too many to list.
func (db *DB) routeSpan(index *codec.Index, start, end []byte) []base.ShardID {
	first, last := index.BucketsBetween(start, end)
	shards, _, more := db.listShards(index, occupancy.Set{{First: first, Last: last}}, false, 0)
	if more {
		return nil
	}
	return distinctShards(shards)
}

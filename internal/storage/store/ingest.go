package store

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// minRewrittenBytes is the least space for which Discard rewrites files.
const minRewrittenBytes = 1 << 20

// Ingest adds SST files to the store, durably and atomically, and consumes them.
// It costs a flush only if they overlap the memtable. Ingests take turns, and each
// takes several syncs. If ctx ends before this one's turn, it fails and does nothing.
func (s *Store) Ingest(ctx context.Context, paths []string) error {
	return s.ingest(ctx, func() (bool, error) {
		stats, err := s.IngestWithStats(context.WithoutCancel(ctx), paths)
		if stats.MemtableOverlappingFiles > 0 {
			s.paced.fallBehind() // a bulk load waits for this flush
		}
		if fault.On("store.flush-ingests") {
			return true, err
		}
		return stats.MemtableOverlappingFiles > 0, err
	})
}

// Replace is Ingest, but first empties a span of one shard, in the same atomic step.
func (s *Store) Replace(ctx context.Context, span pebble.KeyRange, paths []string) error {
	return s.ingest(context.WithoutCancel(ctx), func() (bool, error) {
		s.replacements.note(span)
		defer s.replacements.note(span)
		_, err := s.IngestAndExcise(ctx, paths, nil, nil, span)
		return s.Metrics().MemTable.Count > 1, err // something waits to be flushed
	})
}

// ingest runs one of Pebble's ingests or excises, and makes it durable.
//
// An ingest that overlaps the memtable joins Pebble's flush queue, so that no write has to wait
// for it. Pebble relies on its write-ahead log to recover that queue. The store has none, so it
// flushes the queue. Ingests run one at a time because, if the queue is long, Pebble stops every
// write on the node until all of it is flushed.
func (s *Store) ingest(ctx context.Context, call func() (queued bool, err error)) error {
	select {
	case s.ingesting <- struct{}{}:
		defer func() { <-s.ingesting }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer s.boundaries.reset(s.DB)
	if queued, err := call(); err != nil || !queued {
		return err
	}
	return s.Flush()
}

// Discard removes a shard's part of an index by unlinking its files, where a
// range deletion would have a compaction read them all. But a file that it
// shares with other keys would keep its size until some later compaction, which
// a full disk may never bring. If that is much of it, they are rewritten now.
// A crash may undo that.
func (s *Store) Discard(ctx context.Context, shard base.ShardID, index base.IndexID) error {
	lo, hi := IndexSpan(shard, index)
	if empty, err := s.IsEmpty(lo, hi); err != nil || empty {
		return err
	}
	levels, err := s.SSTables(pebble.WithKeyRangeFilter(lo, hi), pebble.WithApproximateSpanBytes())
	if err != nil {
		return err
	}
	var all, shared uint64
	for _, file := range slices.Concat(levels...) {
		all += file.ApproximateSpanBytes
		if file.Virtual || comparer.Compare(file.Smallest.UserKey, lo) < 0 || comparer.Compare(file.Largest.UserKey, hi) >= 0 {
			shared += file.ApproximateSpanBytes
		}
	}
	if shared < max(minRewrittenBytes, all/4) {
		return s.Replace(ctx, pebble.KeyRange{Start: lo, End: hi}, nil)
	}
	if err := s.DeleteRange(lo, hi, pebble.NoSync); err != nil {
		return err
	}
	return s.Compact(ctx, lo, hi, false)
}

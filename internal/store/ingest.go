package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/fault"
)

// minRewrittenBytes is the least space for which Discard rewrites files.
const minRewrittenBytes = 1 << 20

// Ingest adds files to the store, durably and all at once. It consumes them.
// It costs a flush only if they overlap keys that were written lately.
func (s *Store) Ingest(ctx context.Context, paths []string) error {
	return s.IngestUnless(ctx, paths, nil)
}

// ErrIngestsBusy reports that an ingest gave up waiting for others, and did nothing.
var ErrIngestsBusy = errors.New("other ingests are ahead")

// IngestUnless is Ingest for a caller that can do without, if it is late before
// its turn has come. Each ingest ahead of it takes several syncs, or a flush.
func (s *Store) IngestUnless(ctx context.Context, paths []string, late <-chan time.Time) error {
	return s.ingest(late, func() (bool, error) {
		stats, err := s.IngestWithStats(ctx, paths)
		if stats.MemtableOverlappingFiles > 0 {
			s.paced.fallBehind() // a bulk load waits for this flush
		}
		return stats.MemtableOverlappingFiles > 0 || fault.On("store.flush-ingests"), err
	})
}

// Replace is Ingest, but first empties a span of one shard, in the same atomic step.
func (s *Store) Replace(ctx context.Context, span pebble.KeyRange, paths []string) error {
	return s.ingest(nil, func() (bool, error) {
		s.replacements.note(span)
		defer s.replacements.note(span)
		_, err := s.IngestAndExcise(ctx, paths, nil, nil, span)
		return s.hasQueue(), err
	})
}

// ingest makes one of Pebble's ingests or excises durable.
//
// One that overlaps the memtable joins the queue of things to flush, so that no
// write has to wait for it. Pebble trusts its WAL to remember that queue. We have
// none, so we flush it. And they go one at a time: if the queue is long, Pebble
// instead stops every write on the node until all of it is flushed.
func (s *Store) ingest(late <-chan time.Time, call func() (queued bool, err error)) error {
	select {
	case s.ingesting <- struct{}{}:
		defer func() { <-s.ingesting }()
	case <-late:
		return ErrIngestsBusy
	}
	defer s.borders.follow(s.DB)
	if queued, err := call(); err != nil || !queued {
		return err
	}
	return s.Flush()
}

// hasQueue reports whether anything waits to be flushed.
func (s *Store) hasQueue() bool { return s.Metrics().MemTable.Count > 1 }

// Discard removes a shard's part of an index by unlinking its files, where a
// range deletion would have a compaction read them all. But a file that it
// shares with other keys would keep its size until some later compaction, which
// a full disk may never bring. If that is much of it, they are rewritten now.
// A crash may undo that.
func (s *Store) Discard(ctx context.Context, shard ShardID, index IndexID) error {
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

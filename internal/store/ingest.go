package store

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/fault"
)

// An ingest that overlaps the memtable joins the queue of things to flush, so
// that no write on the node has to wait for it. Pebble trusts its WAL to
// remember that queue. We have none, so every ingest here ends with a flush: a
// crash before then loses it whole, along with all that was committed later.

// maxLiftedBytes bounds what Underlay moves aside, and so how long a shard's
// writers wait for it.
const maxLiftedBytes = 8 << 20

// minRewrittenBytes is the least space for which Discard rewrites files.
const minRewrittenBytes = 1 << 20

// Ingest adds files to the store, durably and all at once. It consumes them.
func (s *Store) Ingest(ctx context.Context, paths []string) error {
	if err := s.DB.Ingest(ctx, paths); err != nil {
		return err
	}
	return s.settle()
}

// Replace is Ingest, but first empties a span, in the same atomic step.
func (s *Store) Replace(ctx context.Context, span pebble.KeyRange, paths []string) error {
	if _, err := s.IngestAndExcise(ctx, paths, nil, nil, span); err != nil {
		return err
	}
	return s.settle()
}

// Discard removes a shard's part of an index by unlinking its files, where a
// range deletion would have a compaction read them all. But a file that it
// shares with other keys would keep its size until some later compaction, which
// a full disk may never bring. If that is much of it, they are rewritten now.
// A crash may undo either.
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
		return s.Excise(ctx, pebble.KeyRange{Start: lo, End: hi})
	}
	if err := s.DeleteRange(lo, hi, pebble.NoSync); err != nil {
		return err
	}
	return s.Compact(ctx, lo, hi, false)
}

func (s *Store) settle() error {
	defer s.borders.follow(s.DB)
	return s.Flush()
}

// Underlay is Ingest for files that hold most of an index, which live writes
// have only begun to fill.
//
// Pebble puts an ingested file above everything that it overlaps, so those few
// writes would have compactions rewrite the whole index, on every replica.
// Underlay lifts them out, so that the files go straight to the last level, and
// then puts them back. What it lifts is ingested too, as one record, from which
// FinishUnderlay recovers if the store stops, or is copied, in between.
//
// It locks writers while they must keep away from the index. A reader at that
// moment may see the files' entries alone, or none at all.
func (s *Store) Underlay(ctx context.Context, shard ShardID, index IndexID, paths []string, writers sync.Locker) error {
	s.underlaying.Lock() // several at once would fill the queue, and stall every write
	defer s.underlaying.Unlock()
	writers.Lock()
	err := s.slideUnder(ctx, shard, index, paths)
	writers.Unlock()
	if err != nil {
		return err
	}
	return s.settle()
}

func (s *Store) slideUnder(ctx context.Context, shard ShardID, index IndexID, paths []string) error {
	lo, hi := IndexSpan(shard, index)
	lifted := s.NewBatch()
	defer lifted.Close()
	if err := s.lift(lifted, lo, hi); err != nil {
		return err
	}
	if lifted.Len() > maxLiftedBytes {
		return s.DB.Ingest(ctx, paths)
	}
	if !lifted.Empty() {
		path := paths[0] + ".lifted"
		defer s.options.FS.Remove(path)
		file, err := s.NewTableWriter(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Set(liftedKey(shard), lifted.Repr()), file.Close()); err != nil {
			return err
		}
		paths = append([]string{path}, paths...)
	}
	if _, err := s.IngestAndExcise(ctx, paths, nil, nil, pebble.KeyRange{Start: lo, End: hi}); err != nil || lifted.Empty() {
		return err
	}
	fault.Reach("store.lifted")
	return putBack(lifted, shard)
}

// lift copies a span into a batch, and stops once that is over maxLiftedBytes.
func (s *Store) lift(batch *pebble.Batch, lo, hi []byte) error {
	iter, err := s.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for more := iter.First(); more && err == nil && batch.Len() <= maxLiftedBytes; more = iter.Next() {
		err = batch.Set(iter.Key(), iter.Value(), nil)
	}
	return errors.Join(err, iter.Close())
}

// ViewShard returns an iterator over one moment of a shard, to copy it from.
//
// It waits for any Underlay. Pebble shows an excise just before the files that
// come with it, and in between the lifted entries are nowhere.
func (s *Store) ViewShard(shard ShardID) (*pebble.Iterator, error) {
	s.underlaying.Lock()
	defer s.underlaying.Unlock()
	lo, hi := ShardSpan(shard)
	return s.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
}

// FinishUnderlay completes an Underlay that was cut short, if one was. It must
// come before any other use of a shard that was reopened or copied.
func (s *Store) FinishUnderlay(shard ShardID) error {
	record, closer, err := s.Get(liftedKey(shard))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	lifted := s.NewBatch()
	defer lifted.Close()
	if err := lifted.SetRepr(append([]byte(nil), record...)); err != nil {
		return err
	}
	return putBack(lifted, shard)
}

func putBack(lifted *pebble.Batch, shard ShardID) error {
	if err := lifted.Delete(liftedKey(shard), nil); err != nil {
		return err
	}
	return lifted.Commit(pebble.NoSync)
}

func liftedKey(shard ShardID) []byte { return RecordKey(shard, liftedKind, nil) }

package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/storage/disk"
)

const (
	// minRewrittenBytes is the least space for which Discard rewrites files.
	minRewrittenBytes = 1 << 20
	// A paced discard is followed by discardRest, and by up to maxDiscardRests while its files are being deleted.
	discardRest     = 100 * time.Millisecond
	maxDiscardRests = 20
	// A discard forces a flush if the memtable has keys of the index. A paced one first waits for a
	// flush that comes by itself, for flushWait to twice that, so that no two nodes give up together.
	flushWait = 8 * time.Second
)

var pendingDiscards = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_store_pending_discards", Help: "Replicas that are freeing the space of a dropped table or index, or wait to."})

var discards = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_store_discards_total", Help: "Times that a replica has freed the space of a dropped table or index."})

// PaceDiscard calls discard, which is to Discard a shard's part of an index. All of a node's replicas learn
// of a drop at once, and each may flush, rewrite and delete files. So while there are requests, and no
// lack of space, large parts take turns and rest in between.
func (s *Store) PaceDiscard(ctx context.Context, shard base.ShardID, index base.IndexID, discard func() error) error {
	pendingDiscards.Inc()
	defer pendingDiscards.Dec()
	defer discards.Inc()
	if size, err := s.FileBytes(IndexSpan(shard, index)); err != nil || size < minRewrittenBytes || !s.mayDelayDiscards() {
		return discard()
	}
	select {
	case s.discarding <- struct{}{}:
		defer func() { <-s.discarding }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for end := time.Now().Add(flushWait + rand.N(flushWait)); s.hasUnflushed(IndexSpan(shard, index)) && s.mayDelayDiscards() && time.Now().Before(end); {
		if !async.Sleep(ctx, discardRest) {
			return context.Cause(ctx)
		}
	}
	s.paced.pacer.Load().governor.NoteJob()
	err := discard()
	for range maxDiscardRests {
		if !s.mayDelayDiscards() || !async.Sleep(ctx, discardRest) || s.Metrics().Table.ObsoleteCount == 0 {
			break
		}
	}
	return err
}

func (s *Store) mayDelayDiscards() bool {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return s.Contended() && err == nil && disk.Spare(usage) > 0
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
	fault.Reach("store.discarding")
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

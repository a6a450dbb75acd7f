package backfill

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
)

// MaxDuplicatePairs bounds what Duplicates returns.
const MaxDuplicatePairs = bulk.MaxDuplicatePairs

// A DuplicatePair holds the keys of two entries of a unique index that have the same value.
type DuplicatePair = bulk.DuplicatePair

// Uniqueness is what a build has shown: that its index had no duplicate at its snapshot, except on
// some shards. A later duplicate on any other shard involves an entry that was written since, and
// the shard's side log lists those for as long as the index is pinned.
type Uniqueness struct {
	Snapshot base.Timestamp
	Except   []base.ShardID
}

// Wire implements wire.Message.
func (u *Uniqueness) Wire(c *wire.Codec) {
	wire.Int(c, &u.Snapshot)
	wire.Slice(c, &u.Except, wire.Uint[base.ShardID])
}

// Duplicates returns an index's duplicate pairs as of a snapshot. Equal values go to the same
// shard and sort together, so each shard need only compare neighbours. As soon as a shard has
// reported any pairs, Duplicates passes them to found, which must not block.
//
// known, unless it is nil, spares most shards a scan of the whole index.
func (s *Service) Duplicates(ctx context.Context, table *catalog.Table, index *catalog.Index, snapshot base.Timestamp, known *Uniqueness, found func([]DuplicatePair)) ([]DuplicatePair, error) {
	holdsSafePoint := s.config.Txns.Begin(txn.RepeatableRead)
	defer holdsSafePoint.Rollback()
	holdsSafePoint.SetSnapshot(snapshot) // holds the GC safe point below the snapshot
	results, err := acrossSplits(ctx, s.config.Placement, func(ctx context.Context) ([]nodeResult, error) {
		d := s.newReadOnlyDispatcher(table, index, allShards(s.config.Placement), snapshot)
		defer d.finish()
		d.unique = known
		d.onResult = func(r *result) {
			if len(r.Duplicates) > 0 {
				found(r.Duplicates)
			}
		}
		return d.runPhase(ctx, duplicatesTask, nil)
	})
	if err != nil {
		return nil, err
	}
	var pairs []DuplicatePair
	for _, out := range results {
		pairs = append(pairs, out.Duplicates[:min(len(out.Duplicates), MaxDuplicatePairs-len(pairs))]...)
	}
	return pairs, nil
}

func (w *worker) findDuplicates() (pairs []DuplicatePair, err error) {
	fault.Reach("backfill.duplicates")
	if known := w.local.unique; known != nil && !slices.Contains(known.Except, w.shard) {
		if pairs, err := w.findNewDuplicates(known.Snapshot); !errors.Is(err, shard.ErrNotPinned) {
			return pairs, err
		}
	}
	fault.Reach("backfill.duplicates-scan")
	index, err := w.openSource(w.local.id.Index, nil)
	if err != nil {
		return nil, err
	}
	if err := w.acquireFirstSlot(w.local.service.scanSlots); err != nil {
		return nil, err
	}
	defer w.releaseSlot()
	defer w.closeSession()
	if err := w.readSegments(index, (*bulk.Session).FindDuplicates); err != nil || w.session == nil {
		return nil, err
	}
	return w.session.Result.Duplicates, nil
}

// maxRememberedBytes bounds the set that spares a busy value from being looked at for each write.
const maxRememberedBytes = 1 << 20

// findNewDuplicates looks only at the values that have been written since the build's snapshot.
func (w *worker) findNewDuplicates(since base.Timestamp) ([]DuplicatePair, error) {
	id, finder := w.local.id, w.newDuplicateFinder()
	seen, seenBytes := map[string]bool{}, 0
	inspect := func(reader *store.Reader, key []byte) (size int, err error) {
		value, _, hasNull, err := finder.Index.Split(key)
		if err != nil || hasNull || seen[string(value)] {
			return 0, err
		}
		if seenBytes > maxRememberedBytes {
			seen, seenBytes = map[string]bool{}, 0
		}
		seen[string(value)], seenBytes = true, seenBytes+len(value)
		finder.Restart()
		for entries := shardapi.PrefixSpan(id.Index, value).Scan(reader, id.Snapshot); err == nil && !finder.IsFull(); size += len(key) {
			if !entries.Next() {
				return size, entries.Err()
			}
			err = finder.Add(entries.Key)
		}
		return size, err
	}
	writes := shard.SideLogRange{Index: id.Index, Pinned: id.Index, Snapshot: since, After: since, Through: id.Snapshot}
	err := w.Shards.ReadWrittenKeys(w.ctx, w.shard, writes, inspect, func() error {
		w.pace.Yield(false)
		return w.yield()
	})
	return finder.Pairs, err
}

func (w *worker) newDuplicateFinder() *bulk.DuplicateFinder {
	return &bulk.DuplicateFinder{Index: codec.NewTable(w.local.target.Table).Index(w.local.id.Index)}
}

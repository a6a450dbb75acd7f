package table

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/occupancy"
)

// This file keeps the occupancy records of the indexes that are routed by range: see package occupancy.

func (db *DB) occupancy(index base.IndexID) *occupancy.Record {
	record, ok := db.records.Load(index)
	if !ok {
		record, _ = db.records.LoadOrStore(index, occupancy.NewRecord(db.txns, db.clock, index))
	}
	return record.(*occupancy.Record)
}

// coverWrites returns once the records cover the entries that a batch adds. If the batch then
// fails to commit, some empty buckets stay covered, which costs scans a little time.
func (c *commit) coverWrites(ctx context.Context, batch txn.Batch) error {
	for _, index := range c.ranged {
		runs, entries := make([]occupancy.Run, 0, 1), 0
		for i := range batch.Writes {
			w := &batch.Writes[i]
			if w.Index != index.ID || w.Op != txn.Put {
				continue
			}
			b, err := index.BucketOf(w.Bytes)
			if err != nil {
				return err
			}
			entries++
			if len(runs) == 0 || runs[len(runs)-1].First != b {
				runs = append(runs, occupancy.Run{First: b, Last: b})
			}
		}
		if err := c.db.occupancy(index.ID).Cover(ctx, batch.Lease, runs, entries); err != nil {
			return err
		}
	}
	return nil
}

// CoverIndex makes the record of an index that is being built cover its entries. All writes must be maintaining
// the index by now, and the job must have added all other entries. The index is fit to be read at any timestamp after the call.
func (db *DB) CoverIndex(ctx context.Context, table *catalog.Table, id base.IndexID) error {
	t := db.Begin(txn.ReadCommitted, false)
	defer t.Rollback()
	s, err := t.Statement(ctx)
	if err != nil {
		return err
	}
	survey := survey{statement: s, index: db.compile(table).Index(id), cuts: maxSurveyCuts}
	for _, part := range []occupancy.Run{
		{First: codec.MinBucket - 1, Last: codec.MinBucket - 1}, {First: codec.MinBucket, Last: codec.MaxBucket}, {First: codec.MaxBucket + 1, Last: codec.MaxBucket + 1},
	} {
		if err := survey.add(ctx, part); err != nil {
			return err
		}
	}
	hold, err := db.leases.Hold(ctx)
	if err != nil {
		return err
	}
	defer hold.Release()
	if still, _ := hold.Schema.IndexByID(id); still == nil {
		return errIndexGone // its record may have been removed already
	}
	if err := db.occupancy(id).Cover(ctx, txn.SchemaLease{Version: hold.Schema.Version, End: hold.End}, survey.runs, 0); err != nil {
		return err
	}
	return db.clock.WaitPast(ctx, s.snapshot) // an older snapshot may have entries that the survey did not see
}

// maxSurveyCuts bounds the gaps that a survey looks for. Each takes four requests to every shard.
const maxSurveyCuts = 8

// A survey finds runs of buckets that cover an index's entries, without reading more than a few of those. It finds the first and the last,
// and then looks for a gap in the middle. So a few outliers, such as dates in the year 9999, do not make it cover all that lies between.
type survey struct {
	statement *Statement
	index     *codec.Index
	cuts      int // that are left
	runs      []occupancy.Run
}

func (v *survey) add(ctx context.Context, within occupancy.Run) error {
	first, found, err := v.edge(ctx, within, false)
	if !found {
		return err
	}
	last, _, err := v.edge(ctx, within, true)
	if err != nil {
		return err
	}
	return v.divide(ctx, occupancy.Run{First: first, Last: last})
}

// divide adds a run whose first and last buckets have entries.
func (v *survey) divide(ctx context.Context, run occupancy.Run) error {
	if v.cuts == 0 || run.Last-run.First < MaxWindowShards {
		v.runs = append(v.runs, run)
		return nil
	}
	v.cuts--
	middle := run.First + (run.Last-run.First)/2
	below, _, err := v.edge(ctx, occupancy.Run{First: run.First, Last: middle}, true)
	if err != nil {
		return err
	}
	above, _, err := v.edge(ctx, occupancy.Run{First: middle + 1, Last: run.Last}, false)
	if err != nil || above-below < MaxWindowShards {
		v.runs = append(v.runs, run)
		return err
	}
	// The greater values come first, since scans start there more often.
	halves := [2]occupancy.Run{{First: above, Last: run.Last}, {First: run.First, Last: below}}
	if v.index.Keys[0].Order.Desc {
		halves[0], halves[1] = halves[1], halves[0]
	}
	if err := v.divide(ctx, halves[0]); err != nil {
		return err
	}
	return v.divide(ctx, halves[1])
}

// edge returns the first or the last bucket of a run that has an entry.
func (v *survey) edge(ctx context.Context, run occupancy.Run, last bool) (_ codec.Bucket, found bool, err error) {
	entries := v.statement.entriesIn(v.index, occupancy.Set{run}, &Scan{Ordered: true, Reverse: last, Limit: 1})
	defer entries.releaseMemory()
	batch, err := entries.next(ctx, 1)
	if len(batch) == 0 {
		return 0, false, err
	}
	b, err := v.index.BucketOf(batch[0].Key)
	return b, err == nil, err
}

// entriesIn returns the stored entries of some buckets. It asks every shard, whatever the record says.
func (s *Statement) entriesIn(index *codec.Index, runs occupancy.Set, how *Scan) *mergeSource {
	spans := make([]span, len(runs))
	for i, run := range runs {
		spans[i] = spanOf(index, run)
	}
	entries := s.newMergeSource(path{Scan: how, index: index}, spans, nil)
	entries.windower = nil
	return entries
}

// CountUncovered returns how many entries of an index lie outside its record, where a scan may miss them. There should be none.
// After a loss, scans do not use the record.
func (s *Statement) CountUncovered(ctx context.Context, table *catalog.Table, index *catalog.Index) (count int64, err error) {
	if !index.Ranged() || s.schema.Predates(index) {
		return 0, nil
	}
	occupied, err := s.txn.db.occupancy(index.ID).Read(ctx, s.snapshot)
	if err != nil {
		return 0, err
	}
	entries := s.entriesIn(s.txn.db.compile(table).Index(index.ID), occupied.Gaps(), &Scan{})
	defer entries.releaseMemory()
	for {
		batch, err := entries.next(ctx, maxBatch)
		if len(batch) == 0 {
			return count, err
		}
		count += int64(len(batch))
	}
}

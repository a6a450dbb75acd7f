package backfill

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/schema/catalog"
)

// A Report compares an index with its table. An entry with the wrong covered
// values, or on the wrong shard, counts as both missing and extra.
type Report struct {
	Rows    int64 // of the table that belong in the index
	Missing int64 // entries that the index lacks
	Extra   int64 // entries that it should not have
}

// Check compares an index with its table as of a snapshot, which the caller
// holds open. It scans and shuffles as a build does, and then compares where
// a build would write.
func (s *Service) Check(ctx context.Context, table *catalog.Table, index *catalog.Index, snapshot base.Timestamp) (Report, error) {
	return acrossSplits(ctx, s.config.Placement, func(ctx context.Context) (Report, error) { return s.check(ctx, table, index, snapshot) })
}

func (s *Service) check(ctx context.Context, table *catalog.Table, index *catalog.Index, snapshot base.Timestamp) (Report, error) {
	d := s.newReadOnlyDispatcher(table, index, allShards(s.config.Placement), snapshot)
	defer d.finish()
	scans, err := d.runPhase(ctx, scanTask, nil)
	total := totalOf(scans)
	if err != nil || index.Primary {
		return Report{Rows: total.Rows}, err
	}
	results, err := d.runPhase(ctx, compareTask, scans)
	if err != nil {
		return Report{}, err
	}
	report := Report{Rows: total.Digest.Count}
	for _, out := range results {
		report.Missing += out.Missing
		report.Extra += out.Extra
	}
	return report, nil
}

// compare merges the entries that the shard should hold with those that it does hold, and counts
// the differences.
func (w *worker) compare(scanners []base.NodeID, r *result) error {
	// Only the leader can finish this, so no other replica should begin it.
	stored, err := w.openSource(w.local.id.Index, nil)
	if err != nil {
		return err
	}
	return w.withEntries(scanners, func() error {
		if err := w.readSegments(stored, (*bulk.Session).Compare); err != nil {
			return err
		}
		err := w.session.Compare(nil)
		r.Missing, r.Extra = w.session.Result.Missing, w.session.Result.Extra
		return err
	})
}

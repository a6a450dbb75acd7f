package backfill

import (
	"bytes"
	"context"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/extsort"
	"ledgerline/internal/transport"
)

// A Report compares an index with its table. An entry with the wrong covered
// values, or on the wrong shard, counts as both missing and extra.
type Report struct {
	Rows    int64 // of the table that belong in the index
	Missing int64 // entries that the index lacks
	Extra   int64 // entries that it should not have
}

// Check compares an index with its table as of a snapshot, which the caller
// keeps pinned. It scans and shuffles as a build does, and then compares where
// a build would write.
func (s *Service) Check(ctx context.Context, table *catalog.Table, index *catalog.Index, snapshot clock.Timestamp) (Report, error) {
	o := s.ownQuery(table, index, allShards(s.config.Placement), snapshot)
	defer o.finish()
	scans, err := o.runPhase(ctx, scanStep, nil)
	total := totalOf(scans)
	if err != nil || index.Primary {
		return Report{Rows: total.Rows}, err
	}
	outcomes, err := o.runPhase(ctx, compareStep, scans)
	if err != nil {
		return Report{}, err
	}
	report := Report{Rows: total.Digest.Count}
	for _, out := range outcomes {
		report.Missing += out.Missing
		report.Extra += out.Extra
	}
	return report, nil
}

// compare walks the entries that the shard should hold beside those it does.
func (w *worker) compare(scanners []transport.NodeID, r *result) error {
	// Only the leader can finish this, so no other replica should begin it.
	stored, err := w.openSource(w.job.id.Index, nil)
	if err != nil {
		return err
	}
	return w.withEntries(scanners, func(sorter *extsort.Sorter) error {
		sorted, err := sorter.Sort()
		if err != nil {
			return err
		}
		wanted := &distinct{Iterator: sorted}
		more := wanted.Next()
		err = stored.read(func(key, value []byte) error {
			for ; more && bytes.Compare(wanted.Key(), key) < 0; more = wanted.Next() {
				r.Missing++
			}
			if more && bytes.Equal(wanted.Key(), key) && bytes.Equal(wanted.Value(), value) {
				more = wanted.Next()
			} else {
				r.Extra++
			}
			return w.count(&w.job.handled)
		})
		if err != nil {
			return err
		}
		for ; more; more = wanted.Next() {
			r.Missing++
		}
		return wanted.Err()
	})
}

package backfill

import (
	"testing"

	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/value/datum"
)

// Each segment is read by a session of its own here, as it may be in a worker pool.
func TestVerificationFindsADuplicateInsideOrBetweenSegments(t *testing.T) {
	const files, keysPerFile = 10, 2
	w := newOrders(t, 10, 0)
	w.local.target.Table.Index(buyerIndexID).Unique = true
	for twin := range int64(files * keysPerFile) { // it has the value of the key before it, but 0 has none
		must(t, w.Store.Discard(t.Context(), 0, buyerIndexID))
		var paths []string
		for first := int64(0); first < files*keysPerFile; first += keysPerFile {
			paths = append(paths, filePath(t.TempDir(), 0))
			file, err := w.Store.NewTableWriter(paths[len(paths)-1])
			must(t, err)
			for id := first; id < first+keysPerFile; id++ {
				value := id
				if id == twin {
					value--
				}
				key := datum.AppendKey(datum.AppendKey(nil, datum.NewInt(value), datum.Order{}), datum.NewInt(id), datum.Order{})
				must(t, file.Set(store.VersionKey(nil, 0, buyerIndexID, key, snapshotAt), nil))
			}
			must(t, file.Close())
		}
		must(t, w.Store.Ingest(t.Context(), paths))
		scan, err := w.Store.NewSSTScan(0, buyerIndexID, store.Period{First: snapshotAt, Last: snapshotAt}, func(describe func() error) error { return describe() })
		must(t, err)
		var totals bulk.Totals
		segments := 0
		for ; scan.More(); segments++ {
			must(t, w.openSession())
			must(t, scan.ReadNext(t.Context(), w.session.Digest))
			totals.Merge(w.session.Result.Totals[0])
			w.closeSession()
		}
		pairs, err := w.firstDuplicate(totals.Witnesses)
		if err != nil || segments < 2 || len(pairs) != int(min(twin, 1)) {
			t.Errorf("with key %d a duplicate, %d segments yield %v, %v", twin, segments, pairs, err)
		}
	}
}

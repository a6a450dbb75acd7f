package backfill

import (
	"fmt"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/storage/store"
)

// scan derives the entries of the shard's rows, and partitions them by destination shard. It does
// not sort them. So a destination can pull from one node after another, where a merge of sorted
// streams would need all nodes at once. In the same pass it does so for the job's companions.
func (w *worker) scan(r *result) (*partition, error) {
	fault.Reach("backfill.scan")
	service := w.local.service
	table, err := w.openSource(w.local.primary, nil)
	if err != nil {
		return nil, err
	}
	if err := w.acquireFirstSlot(service.scanSlots); err != nil {
		return nil, err
	}
	defer w.releaseSlot()
	if err := w.takeCompanions(table); err != nil {
		return nil, err
	}
	w.partitions = nil
	for range 1 + len(w.companions) {
		w.partitions = append(w.partitions, newPartition(service, w.local.layout.IDBound()))
	}
	totals, err := w.readInParallel(table, w.derive, (*bulk.Session).FinishBlocks)
	if err != nil {
		for _, entries := range w.partitions {
			entries.close()
		}
		return nil, err
	}
	for _, entries := range w.partitions {
		entries.writeBackLater()
	}
	w.serveCompanions(table, totals[1:], w.partitions[1:])
	r.Rows, r.Digest = totals[0].Rows, totals[0].Digest
	scannedRows.Add(float64(r.Rows))
	fault.Reach(fmt.Sprintf("backfill.scanned.%d", w.shard))
	fault.Reach("backfill.scanned")
	return w.partitions[0], nil
}

// derive is Session.Derive, for w or one of its helpers. It then writes back what the page cache should not keep.
func (w *worker) derive(session *bulk.Session, table *store.Segment) error {
	if err := session.Derive(table); err != nil {
		return err
	}
	for _, entries := range w.partitions {
		if err := entries.writeBack(session, false); err != nil {
			return err
		}
	}
	return nil
}

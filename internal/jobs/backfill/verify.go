package backfill

import (
	"bytes"
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/jobs/backfill/bulk"
)

// verify finds the digest of the shard's part of the index as it is stored: the SST set, and any
// foreground writes from before the snapshot. That checks the shuffle, the sort, the files and the
// ingest all at once. In a unique index it also finds a duplicate pair, if there is any.
func (w *worker) verify(hasSSTSet bool, r *result) error {
	fault.Reach("backfill.verify")
	index, err := w.openSource(w.local.id.Index, func() error { return w.requireSSTSet(hasSSTSet) })
	if err != nil {
		return err
	}
	if err := w.acquireFirstSlot(w.local.service.scanSlots); err != nil {
		return err
	}
	defer w.releaseSlot()
	totals, err := w.readInParallel(index, (*bulk.Session).Digest, nil)
	if err != nil {
		return err
	}
	r.Digest = totals[0].Digest
	r.Duplicates, err = w.firstDuplicate(totals[0].Witnesses)
	return err
}

// firstDuplicate returns the first duplicate pair among some keys of the index, or none.
func (w *worker) firstDuplicate(keys [][]byte) ([]DuplicatePair, error) {
	finder := w.newDuplicateFinder()
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		if err := finder.Add(key); err != nil || len(finder.Pairs) > 0 {
			return finder.Pairs, err
		}
	}
	return nil, nil
}

// requireSSTSet fails if the replica does not have the shard's SST set yet, since the
// verification would then report a corrupt index.
func (w *worker) requireSSTSet(hasSSTSet bool) error {
	id := w.local.id
	held, err := w.Shards.HasSSTSet(w.shard, id.Index, id.Snapshot)
	if err != nil {
		return err
	}
	if hasSSTSet && !held {
		return errBehind
	}
	return nil
}

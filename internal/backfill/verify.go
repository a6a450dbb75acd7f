package backfill

import "ledgerline/internal/fault"

// verify digests the shard's part of the index as it is stored: the piece, and
// any live writes from before the snapshot. That checks the shuffle, the sort,
// the files and the ingest all at once.
func (w *worker) verify(installed bool) (digest, error) {
	fault.Reach("backfill.verify")
	index, err := w.openSource(w.job.id.Index, func() error { return w.completeIndex(installed) })
	if err != nil {
		return digest{}, err
	}
	if err := w.occupy(w.job.service.scanSlots); err != nil {
		return digest{}, err
	}
	defer w.vacate()
	found, err := index.divide(func(w *worker, read func(visitor) error) error { return read(w.digestEntry) })
	return found.digest, err
}

func (w *worker) digestEntry(key, value []byte) error {
	w.found.digest.add(w.shard, key, value)
	return w.count(&w.job.handled)
}

// completeIndex sees to it that the replica stores all that it will ever have
// of the index up to the snapshot. If it has yet to get the shard's piece, it
// fails: a verification would blame the index.
func (w *worker) completeIndex(installed bool) error {
	id := w.job.id
	held, err := w.Shards.HasPiece(w.shard, id.Index, id.Snapshot, pieceNumber)
	if err != nil {
		return err
	}
	if installed && !held {
		return errBehind
	}
	return w.Shards.Unpark(w.ctx, w.shard, id.Index, id.Snapshot)
}

package backfill

import "ledgerline/internal/fault"

// verify digests the shard's part of the index as it is stored: the piece, and
// any live writes from before the snapshot. That checks the shuffle, the sort,
// the files and the ingest all at once.
func (w *worker) verify() (stored digest, err error) {
	fault.Reach("backfill.verify")
	index, err := w.openSource(w.job.id.Index)
	if err != nil {
		return digest{}, err
	}
	if err := w.occupy(w.job.service.scanSlots); err != nil {
		return digest{}, err
	}
	defer w.vacate()
	err = index.read(w.digestInto(&stored))
	return stored, err
}

func (w *worker) digestInto(d *digest) visitor {
	return func(key, value []byte) error {
		d.add(w.shard, key, value)
		return w.count(&w.job.handled)
	}
}

// checkInstalled fails on a replica that has yet to get the shard's piece. A
// verification would blame the index.
func (w *worker) checkInstalled() error {
	if !w.installed {
		return nil
	}
	held, err := w.Shards.HasPiece(w.shard, w.job.id.Index, w.job.id.Snapshot, pieceNumber)
	if err == nil && !held {
		return errBehind
	}
	return err
}

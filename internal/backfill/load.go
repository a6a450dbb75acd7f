package backfill

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
)

// fileBytes is how much key and value goes into one SST file. Compactions work
// on whole files, so large ones would make for long compactions later.
const fileBytes = 32 << 20

// load puts the shard's entries in place, unless an earlier try has, and then
// digests what is stored. Reading it back through the store's own cursor checks
// the sort, the files and the ingest all at once.
func (w *worker) load(from scans) (stored digest, err error) {
	fault.Reach("backfill.load")
	p := piece{Shard: w.shard, Index: w.job.id.Index, Snapshot: w.job.id.Snapshot}
	if !from.Empty {
		if err := w.install(p, from); err != nil {
			return digest{}, err
		}
	}
	fault.Reach("backfill.verify")
	err = w.read(p.Index, w.digestInto(&stored))
	return stored, err
}

func (w *worker) digestInto(d *digest) visitor {
	return func(key, value []byte) error {
		d.add(w.shard, key, value)
		return w.count(&w.job.handled)
	}
}

func (w *worker) install(p piece, from scans) error {
	var err error
	if w.installed, err = w.adopt(p); w.installed || err != nil {
		return err
	}
	dir, err := os.MkdirTemp(w.Dir, "load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var files []string
	err = w.withEntries(from, func(entries *distinct) (err error) {
		files, err = w.writeFiles(dir, entries)
		return err
	})
	if err != nil || len(files) == 0 {
		return err
	}
	fault.Reach("backfill.written")
	w.installed = true
	return w.distribute(p, files)
}

// checkInstalled fails if the replica has lost the piece that it ingested, as
// one does that leaves its group and comes back. A verification would then
// blame the index.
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

// writeFiles writes sorted entries into SST files, stamped with the snapshot.
func (w *worker) writeFiles(dir string, entries *distinct) (files []string, err error) {
	if fault.On("backfill.lose-entry") {
		entries.Next()
	}
	for more := entries.Next(); more; {
		files = append(files, filePath(dir, len(files)))
		if more, err = w.writeFile(files[len(files)-1], entries); err != nil {
			return nil, err
		}
	}
	return files, entries.Err()
}

// writeFile starts with the current entry, and reports whether any are left.
func (w *worker) writeFile(path string, entries *distinct) (more bool, err error) {
	file, err := w.Store.NewTableWriter(path)
	if err != nil {
		return false, err
	}
	var key []byte
	var size, count int
	stamp := w.job.id.Snapshot
	if fault.On("backfill.stamp-late") {
		stamp += clock.Timestamp(time.Since(w.job.began))
	}
	for more = true; more && size < fileBytes && err == nil; more = entries.Next() {
		key = store.VersionKey(key[:0], w.shard, w.job.id.Index, entries.Key(), stamp)
		size, count = size+len(key)+len(entries.Value()), count+1
		if err = file.Set(key, entries.Value()); err == nil {
			err = w.count(&w.job.handled)
		}
	}
	loadedEntries.Add(float64(count))
	return more, errors.Join(err, file.Close())
}

func filePath(dir string, number int) string { return filepath.Join(dir, strconv.Itoa(number)+".sst") }

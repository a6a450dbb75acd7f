package backfill

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/extsort"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// fileBytes is how much key and value goes into one SST file. Compactions work
// on whole files, so large ones would make for long compactions later.
const fileBytes = 32 << 20

// load puts the shard's entries in place, unless an earlier try has. It reports
// whether there are any, and so a piece.
func (w *worker) load(scanners []transport.NodeID) (installed bool, err error) {
	fault.Reach("backfill.load")
	if len(scanners) == 0 {
		return false, nil
	}
	p := piece{Shard: w.shard, Index: w.job.id.Index, Snapshot: w.job.id.Snapshot}
	if adopted, err := w.adopt(p); adopted || err != nil {
		return adopted, err
	}
	dir, err := os.MkdirTemp(w.Dir, "load-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	var files []string
	err = w.withEntries(scanners, func(entries *extsort.Sorter) (err error) {
		files, err = w.writeFiles(dir, entries)
		return err
	})
	if err != nil || len(files) == 0 {
		return false, err
	}
	fault.Reach("backfill.written")
	return true, w.distribute(p, files)
}

// writeFiles writes the entries into SST files, stamped with the snapshot. A crew
// does so, one range of the keys at a time. It returns the files in order.
func (w *worker) writeFiles(dir string, sorter *extsort.Sorter) ([]string, error) {
	ranges, err := sorter.Split(w.cores())
	if err != nil {
		return nil, err
	}
	files := make([][]string, len(ranges))
	var rangesTaken, filesMade atomic.Int64
	newPath := func() string { return filePath(dir, int(filesMade.Add(1))) }
	err = w.withSorter(sorter, func(w *worker, own *extsort.Sorter) (err error) {
		for err == nil && !w.dismissed() {
			i := int(rangesTaken.Add(1)) - 1
			if i >= len(ranges) {
				break
			} else if i+1 < len(ranges) {
				w.recruit()
			}
			files[i], err = w.writeRange(&distinct{Iterator: own.Merge(ranges[i])}, newPath)
		}
		return err
	})
	return slices.Concat(files...), err
}

func (w *worker) writeRange(entries *distinct, newPath func() string) (files []string, err error) {
	if fault.On("backfill.lose-entry") {
		entries.Next()
	}
	for more := entries.Next(); more; {
		files = append(files, newPath())
		if more, err = w.writeFile(files[len(files)-1], entries); err != nil {
			return nil, err
		}
	}
	return files, entries.Err()
}

// writeFile starts with the current entry, and reports whether any are left.
func (w *worker) writeFile(path string, entries *distinct) (more bool, err error) {
	stamp := w.job.id.Snapshot
	if fault.On("backfill.stamp-late") {
		stamp += clock.Timestamp(time.Since(w.job.began))
	}
	file, err := w.Store.NewVersionWriter(path, w.shard, w.job.id.Index, stamp)
	if err != nil {
		return false, err
	}
	var size, count int
	for more = true; more && size < fileBytes && err == nil; more = entries.Next() {
		key, value := entries.Key(), entries.Value()
		size, count = size+len(key)+len(value)+store.VersionOverhead, count+1
		if err = file.Add(key, value); err == nil {
			err = w.count(&w.job.handled)
		}
	}
	loadedEntries.Add(float64(count))
	return more, errors.Join(err, file.Close())
}

func filePath(dir string, number int) string { return filepath.Join(dir, strconv.Itoa(number)+".sst") }

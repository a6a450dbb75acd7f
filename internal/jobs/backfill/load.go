package backfill

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// load has the shard's replicas ingest its entries, unless an earlier try has. It reports whether
// the shard has any entries, and so an SST set.
func (w *worker) load(scanners []base.NodeID) (hasSSTSet bool, err error) {
	fault.Reach("backfill.load")
	if len(scanners) == 0 {
		return false, nil
	}
	p := sstSet{Shard: w.shard, Index: w.local.id.Index, Snapshot: w.local.id.Snapshot}
	if reused, err := w.reuseSSTSet(p); reused || err != nil {
		return reused, err
	}
	dir, err := os.MkdirTemp(w.Dir, "load-")
	if err != nil {
		return false, err
	}
	remove := true
	defer func() {
		if remove {
			_ = os.RemoveAll(dir)
		}
	}()
	var files []string
	err = w.withEntries(scanners, func() (err error) {
		files, err = w.writeFiles(dir)
		return err
	})
	if err != nil || len(files) == 0 {
		return false, err
	}
	fault.Reach("backfill.written")
	w.task.delivering.Store(true)
	defer w.task.delivering.Store(false)
	remove = false
	return true, w.distribute(p, dir, files)
}

// writeFiles writes the sorted entries into SST files, with the snapshot as their timestamp. Each
// worker of a pool takes one range of keys at a time. It returns the files in key order.
func (w *worker) writeFiles(dir string) ([]string, error) {
	if err := w.session.Split(w.cores()); err != nil {
		return nil, err
	}
	files := make([][]string, w.session.Result.Ranges)
	var rangesTaken atomic.Int64
	err := w.withForks(func(w *worker) (err error) {
		for !w.shouldStop() {
			i := int(rangesTaken.Add(1)) - 1
			if i >= len(files) {
				break
			} else if i+1 < len(files) {
				w.addHelper()
			}
			if files[i], err = w.session.WriteRange(i, dir); err != nil {
				return err
			}
			loadedEntries.Add(float64(w.session.Result.Written))
		}
		return nil
	})
	return slices.Concat(files...), err
}

func filePath(dir string, number int) string { return filepath.Join(dir, strconv.Itoa(number)+".sst") }
